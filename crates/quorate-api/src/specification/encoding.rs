//! The signed and stored form of a specification.

use std::time::Duration;

use quorate_types::ids::{BankSet, Digest};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::series::Alignment;
use super::{KeptOptions, Origin, Recipient, Series, Specification};
use crate::content_id::ContentId;
use crate::job_id::JobId;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedSpecification {
    id: JobId,
    program: ContentId,
    counterparties: Option<ContentId>,
    recipients: Vec<Recipient>,
    suppliers: BankSet,
    deadline: Duration,
    min_bank_count: usize,
    currency: Option<String>,
    as_of: Option<Timestamp>,
    series: VersionedFields,
}

/// The fields from `series` on, in the first variant that can hold them. The durations are the period and
/// the maximum input age. The first two variants have the encoding of release 0.1.0, so its digests hold.
#[derive(Serialize, Deserialize)]
enum VersionedFields {
    None,
    Creation(Duration, Duration),
    Clock(Duration, Duration),
    StartAt(Duration, Duration, Timestamp),
    Extended(Option<(Duration, Duration, Alignment)>, bool, Origin),
    /// The same fields with [`Specification::is_filtered_first`].
    FilteredFirst(Option<(Duration, Duration, Alignment)>, bool, Origin),
    /// The same fields, followed by [`Specification::is_filtered_first`] and [`Specification::kept_options`].
    KeptOptions(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
    ),
    /// The same fields, followed by [`Specification::roster_version`].
    RosterVersion(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
        u32,
    ),
    /// The same fields, followed by [`Specification::list_program`].
    ListProgram(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
        u32,
        Digest,
    ),
    /// The fields of `RosterVersion`, with [`Specification::has_fixed_minimum`]. Only a report has that.
    FixedMinimum(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
        u32,
    ),
    /// The fields of `ListProgram` and [`Specification::has_fixed_minimum`], with [`Specification::has_signed_slots`].
    SignedSlots(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
        u32,
        Option<Digest>,
        bool,
    ),
    /// The fields of `SignedSlots`, and those that release 0.5.0 lacks.
    InputFields(
        Option<(Duration, Duration, Alignment)>,
        bool,
        Origin,
        bool,
        KeptOptions,
        u32,
        Option<Digest>,
        bool,
        InputFields,
    ),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct InputFields {
    has_coded_inputs: bool,
    list_columns: Option<ContentId>,
}

impl From<Specification> for EncodedSpecification {
    fn from(value: Specification) -> Self {
        let series =
            (value.series).map(|series| (series.period, series.max_input_age, series.alignment));
        let input_fields = InputFields {
            has_coded_inputs: value.has_coded_inputs,
            list_columns: value.list_columns,
        };
        Self {
            id: value.id,
            program: value.program,
            counterparties: value.counterparties,
            recipients: value.recipients,
            suppliers: value.suppliers.clone(),
            deadline: value.deadline,
            min_bank_count: value.min_bank_count,
            currency: value.currency,
            as_of: value.as_of,
            series: match series {
                _ if value.has_signed_slots && input_fields != InputFields::default() => {
                    VersionedFields::InputFields(
                        series,
                        value.waits_for_deadline,
                        value.origin,
                        value.is_filtered_first,
                        value.kept_options,
                        value.roster_version,
                        value.list_program,
                        value.has_fixed_minimum,
                        input_fields,
                    )
                }
                _ if value.has_signed_slots => VersionedFields::SignedSlots(
                    series,
                    value.waits_for_deadline,
                    value.origin,
                    value.is_filtered_first,
                    value.kept_options,
                    value.roster_version,
                    value.list_program,
                    value.has_fixed_minimum,
                ),
                _ if let Some(digest) = value.list_program => VersionedFields::ListProgram(
                    series,
                    value.waits_for_deadline,
                    value.origin,
                    value.is_filtered_first,
                    value.kept_options,
                    value.roster_version,
                    digest,
                ),
                _ if value.has_fixed_minimum => VersionedFields::FixedMinimum(
                    series,
                    value.waits_for_deadline,
                    value.origin,
                    value.is_filtered_first,
                    value.kept_options,
                    value.roster_version,
                ),
                _ if value.roster_version > 0 => VersionedFields::RosterVersion(
                    series,
                    value.waits_for_deadline,
                    value.origin,
                    value.is_filtered_first,
                    value.kept_options,
                    value.roster_version,
                ),
                _ if value.kept_options != KeptOptions::default() => VersionedFields::KeptOptions(
                    series,
                    value.waits_for_deadline,
                    value.origin,
                    value.is_filtered_first,
                    value.kept_options,
                ),
                _ if value.is_filtered_first => {
                    VersionedFields::FilteredFirst(series, value.waits_for_deadline, value.origin)
                }
                _ if value.waits_for_deadline || value.origin != Origin::Creation => {
                    VersionedFields::Extended(series, value.waits_for_deadline, value.origin)
                }
                None => VersionedFields::None,
                Some((period, age, Alignment::Creation)) => VersionedFields::Creation(period, age),
                Some((period, age, Alignment::Clock)) => VersionedFields::Clock(period, age),
                Some((period, age, Alignment::StartAt(time))) => {
                    VersionedFields::StartAt(period, age, time)
                }
            },
        }
    }
}

impl From<EncodedSpecification> for Specification {
    fn from(value: EncodedSpecification) -> Self {
        let input_fields = match value.series {
            VersionedFields::InputFields(.., fields) => fields,
            _ => InputFields::default(),
        };
        let has_fixed_minimum = matches!(
            value.series,
            VersionedFields::FixedMinimum(..)
                | VersionedFields::SignedSlots(.., true)
                | VersionedFields::InputFields(.., true, _)
        );
        let has_signed_slots = matches!(
            value.series,
            VersionedFields::SignedSlots(..) | VersionedFields::InputFields(..)
        );
        let (roster_version, list_program) = match value.series {
            VersionedFields::RosterVersion(.., version)
            | VersionedFields::FixedMinimum(.., version) => (version, None),
            VersionedFields::ListProgram(.., version, digest) => (version, Some(digest)),
            VersionedFields::SignedSlots(.., version, digest, _)
            | VersionedFields::InputFields(.., version, digest, _, _) => (version, digest),
            _ => (0, None),
        };
        let (is_filtered_first, kept_options) = match &value.series {
            VersionedFields::KeptOptions(.., is_filtered_first, options)
            | VersionedFields::RosterVersion(.., is_filtered_first, options, _)
            | VersionedFields::FixedMinimum(.., is_filtered_first, options, _)
            | VersionedFields::ListProgram(.., is_filtered_first, options, _, _)
            | VersionedFields::SignedSlots(.., is_filtered_first, options, _, _, _)
            | VersionedFields::InputFields(.., is_filtered_first, options, _, _, _, _) => {
                (*is_filtered_first, options.clone())
            }
            fields => (
                matches!(fields, VersionedFields::FilteredFirst(..)),
                KeptOptions::default(),
            ),
        };
        let add_defaults = |series| (series, false, Origin::Creation);
        let (series, waits_for_deadline, origin) = match value.series {
            VersionedFields::None => add_defaults(None),
            VersionedFields::Creation(period, age) => {
                add_defaults(Some((period, age, Alignment::Creation)))
            }
            VersionedFields::Clock(period, age) => {
                add_defaults(Some((period, age, Alignment::Clock)))
            }
            VersionedFields::StartAt(period, age, time) => {
                add_defaults(Some((period, age, Alignment::StartAt(time))))
            }
            VersionedFields::Extended(series, waits_for_deadline, origin)
            | VersionedFields::FilteredFirst(series, waits_for_deadline, origin)
            | VersionedFields::KeptOptions(series, waits_for_deadline, origin, ..)
            | VersionedFields::RosterVersion(series, waits_for_deadline, origin, ..)
            | VersionedFields::FixedMinimum(series, waits_for_deadline, origin, ..)
            | VersionedFields::ListProgram(series, waits_for_deadline, origin, ..)
            | VersionedFields::SignedSlots(series, waits_for_deadline, origin, ..)
            | VersionedFields::InputFields(series, waits_for_deadline, origin, ..) => {
                (series, waits_for_deadline, origin)
            }
        };
        Self {
            id: value.id,
            program: value.program,
            counterparties: value.counterparties,
            recipients: value.recipients,
            roster_version,
            list_program,
            suppliers: value.suppliers,
            deadline: value.deadline,
            min_bank_count: value.min_bank_count,
            has_fixed_minimum,
            has_signed_slots,
            has_coded_inputs: input_fields.has_coded_inputs,
            list_columns: input_fields.list_columns,
            currency: value.currency,
            as_of: value.as_of,
            series: series.map(|(period, max_input_age, alignment)| Series {
                period,
                max_input_age,
                alignment,
            }),
            waits_for_deadline,
            is_filtered_first,
            origin,
            kept_options,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use quorate_circuit::Program;
    use quorate_circuit::custom::{Input, ProgramBuilder};
    use quorate_circuit::report::ReportParameters;
    use quorate_math::SharingParameters;
    use quorate_types::ids::encode_value;

    use super::*;

    pub(crate) fn build_specification(program: &[u8]) -> Specification {
        Specification {
            id: "job".parse().unwrap(),
            program: ContentId::from_bytes(program),
            is_filtered_first: false,
            has_fixed_minimum: false,
            has_signed_slots: false,
            has_coded_inputs: false,
            list_program: None,
            counterparties: None,
            list_columns: None,
            recipients: Vec::new(),
            roster_version: 0,
            suppliers: BankSet::with_all(1),
            deadline: Duration::from_secs(1),
            min_bank_count: 1,
            currency: None,
            as_of: None,
            series: None,
            waits_for_deadline: false,
            origin: Origin::Creation,
            kept_options: KeptOptions::default(),
        }
    }

    #[test]
    fn a_report_whose_algorithm_is_unavailable_gets_that_of_its_cluster_and_keeps_its_encoding() {
        use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
        use rand::SeedableRng;

        for (party_count, [row_count, top_count], expected) in [
            (4, [80_000, 70_000], TopKAlgorithm::Shuffle),
            (4, [3000, 10], TopKAlgorithm::FilterFirst),
            (16, [3000, 10], TopKAlgorithm::FilterFirst),
        ] {
            let mut data = encode_value(&Program::Report(ReportParameters::new(
                row_count, top_count,
            )));
            *data.last_mut().unwrap() = 99;
            let cluster = SharingParameters::with_default_threshold(party_count).unwrap();
            let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let (roster, _) = quorate_types::roster::Roster::generate_local(cluster, random);
            let specification = Specification {
                suppliers: roster.get_banks(),
                ..build_specification(&data)
            };
            let program = specification.decode_program(&roster, &data).unwrap();
            assert_eq!(program.get_report().unwrap().algorithm, expected);
            assert_eq!(encode_value(&program), data);
        }
    }

    #[test]
    fn only_the_specification_says_whether_a_program_filters_first() {
        let mut builder = ProgramBuilder::new(["bank-01"]);
        let input = Input::new("amount", [1000], 0..=1 << 40).with_bank("bank-01");
        let amounts = builder.declare_input(input).unwrap();
        let mask = builder.mark_top_k(amounts, 5).unwrap();
        builder.declare_output("mask", mask, ["risk-desk"]).unwrap();
        let program = Program::Custom(builder.build_program().unwrap());
        let [stored, filtered] = [false, true].map(|is_filtered_first| Specification {
            is_filtered_first,
            ..build_specification(&encode_value(&program))
        });
        let cluster = SharingParameters::new(4, 1).unwrap();
        for (specification, expected_dealer_count) in [(&stored, 0), (&filtered, 1)] {
            let decoded: Specification =
                postcard::from_bytes(&encode_value(specification)).unwrap();
            assert_eq!(&decoded, specification);
            let selected = decoded.select_stages(program.clone()).unwrap();
            assert_eq!(selected.get_dealer_count(cluster), expected_dealer_count);
            assert_eq!(
                ContentId::from_bytes(&encode_value(&selected)),
                stored.program
            );
        }
        assert!(stored.is_repeated_by(&filtered));
        let report = Program::Report(ReportParameters::new(1000, 5));
        assert!(filtered.select_stages(report).is_err());
    }
}
