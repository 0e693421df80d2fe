//! The release: the variables of a result become the views that `output` decodes.

use quorate_math::Field;

use super::keys::KeyTable;
use super::layout::{Layout, OVERFLOW_BIT};
use super::parameters::ReportParameters;
use super::variables::{OUTPUT_BITS, RING_TOTALS};
use crate::gadgets::pack_planes;
use crate::stage::{NodeId, Release};
use crate::{Builder, OutputFormat, ProgramContext};

/// Builds the releases of one plan.
pub(super) struct ReleaseFormat<'a> {
    parameters: &'a ReportParameters,
    index_bit_count: usize,
    /// The number of bits of a key whose total is in range.
    key_bit_count: usize,
    /// In a released key, any bit from this one up indicates an overflow.
    overflow_bit: usize,
    bank_count: usize,
    key_format: OutputFormat,
}

impl<'a> ReleaseFormat<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        layout: &Layout,
        context: &ProgramContext,
    ) -> Self {
        Self {
            parameters,
            index_bit_count: layout.index_bit_count,
            key_bit_count: layout.count_key_bits(context.bank_count),
            overflow_bit: layout.locate_total_bit(OVERFLOW_BIT),
            bank_count: context.included_banks.len(),
            key_format: OutputFormat::Keys {
                index_bit_count: layout.index_bit_count as u8,
                total_offset: layout.get_total_offset(
                    context.included_banks.len(),
                    parameters.rounding_unit_hundredths,
                ),
            },
        }
    }

    /// Releases [`RING_TOTALS`].
    pub fn release_ring_totals(&self) -> Release {
        let mut builder = Builder::new(Field::Prime);
        let header = builder.create_constant(0, 1);
        let totals = builder.read_elements(RING_TOTALS, self.parameters.counterparty_count);
        let view = builder.concatenate_values(&[header, totals]);
        Release {
            format: OutputFormat::Totals,
            ..builder.compile_release(&[view])
        }
    }

    /// Releases `rows` of the shuffled keys. The `output_bit_count` planes of [`OUTPUT_BITS`] replace
    /// the totals if they are rounded, and the whole keys if rows are erased. The bits above the range
    /// of a total follow in each view. They are zero unless a total has overflowed.
    pub fn release_rows(&self, table: KeyTable, rows: &[u32], output_bit_count: usize) -> Release {
        let mut builder = Builder::new(Field::Binary);
        let mut planes = table.load_stored_rows(&mut builder, rows);
        let mut overflow_planes = planes.split_off(self.key_bit_count.min(planes.len()));
        if self.parameters.holder_rule.is_some() {
            overflow_planes.drain(..self.overflow_bit - self.key_bit_count);
        }
        if self.parameters.has_output_stage() {
            let bits = builder.read_bits(OUTPUT_BITS, output_bit_count * rows.len());
            planes.truncate(match self.parameters.erases_rows() {
                true => 0,
                false => self.index_bit_count,
            });
            planes.extend(
                (0..output_bit_count)
                    .map(|bit| builder.gather_strided(bits, bit * rows.len(), &[(rows.len(), 1)])),
            );
        }
        let ranks_planes = self.parameters.has_ranks_view.then(|| {
            let mut ranks_planes = planes[..self.index_bit_count].to_vec();
            // The rows are in rank order, so the first one has overflowed if any has.
            let padding = builder.create_constant(0, rows.len() - 1);
            for &plane in &overflow_planes {
                let first_bit = builder.gather_strided(plane, 0, &[(1, 1)]);
                ranks_planes.push(builder.concatenate_values(&[first_bit, padding]));
            }
            ranks_planes
        });
        if !overflow_planes.is_empty() {
            let zero = builder.create_constant(0, rows.len());
            planes.resize(self.overflow_bit, zero);
            planes.extend(overflow_planes);
        }
        let format_planes = |planes| {
            let byte_planes = pack_planes(&mut builder, planes);
            let keys = builder.concatenate_values(&byte_planes);
            self.format_view(&mut builder, keys)
        };
        let views: Vec<NodeId> = std::iter::once(&planes[..])
            .chain(ranks_planes.as_deref())
            .map(format_planes)
            .collect();
        self.compile_keys(builder, &views)
    }

    fn compile_keys(&self, builder: Builder, views: &[NodeId]) -> Release {
        Release {
            format: self.key_format,
            ..builder.compile_release(views)
        }
    }

    /// Converts key bytes `[byte][row]` to a view.
    fn format_view(&self, builder: &mut Builder, keys: NodeId) -> NodeId {
        let row_count = self.parameters.get_result_row_count();
        let key_size_bytes = builder.get_length(keys) / row_count;
        let rows = builder.gather_strided(keys, 0, &[(row_count, 1), (key_size_bytes, row_count)]);
        let header = postcard::to_stdvec(&self.bank_count).expect("an integer has an encoding");
        let mut parts = Vec::from_iter(
            header
                .iter()
                .map(|&byte| builder.create_constant(byte.into(), 1)),
        );
        parts.push(rows);
        builder.concatenate_values(&parts)
    }
}
