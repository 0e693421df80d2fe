//! Which segments of the coming stages are dealt and claimed now.

use std::collections::BTreeMap;

use quorate_evaluation::dealing::SegmentId;
use quorate_math::SharingParameters;

use super::claims::Claims;
use super::{Consumer, Entry, Forecast, MAX_STAGE_COUNT};

/// Segments after the current stage's are dealt while together they stay below this size. A
/// further one is dealt if it is the next or the job is open, unless a large one before it is still
/// being collected.
const LOOKAHEAD_BYTES: usize = 48 << 20;
/// A segment is claimed when the stages between the current one and its own have fewer layers
/// than this, which is about the duration of a claim.
const CLAIM_LAYER_COUNT: usize = 5;
/// A due job looks that much further ahead per this many parties, because their announcements and votes are batched.
const PARTIES_PER_CLAIM_DISTANCE: usize = 32;
/// A job with fewer layers claims nothing while it is open. A claim whose dealer fails before a
/// receiver restarts can cost an epoch change, which would take several times as long as that job.
const MIN_EARLY_CLAIM_LAYER_COUNT: usize = 8;
/// The corrections of all n dealers take up to this multiple of the segment's size.
const UNCLAIMED_SIZE_FACTOR: usize = 2;

#[derive(Default)]
pub(super) struct Window {
    /// By stage index.
    forecasts: BTreeMap<u32, Forecast>,
    /// The segments that are dealt now, by stage.
    segments: Vec<SegmentId>,
    /// How many of the first `segments` are claimed now.
    claimed_count: usize,
    /// The memory of `segments`.
    reserved_bytes: usize,
    /// Whether the memory limit has excluded a segment.
    is_truncated: bool,
}

impl Window {
    pub(super) fn get_segments(&self) -> &[SegmentId] {
        &self.segments
    }

    pub(super) fn is_claimable(&self, id: SegmentId) -> bool {
        self.segments[..self.claimed_count].contains(&id)
    }

    pub(super) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    pub(super) fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    pub(super) fn has_forecasts(&self) -> bool {
        !self.forecasts.is_empty()
    }

    pub(super) fn is_forecast_exact(&self, stage_index: u32) -> bool {
        (self.forecasts.get(&stage_index)).is_some_and(|forecast| forecast.is_exact)
    }

    /// Returns whether the forecast of `stage_index` has changed.
    pub(super) fn set_forecast(&mut self, stage_index: u32, forecast: Forecast) -> bool {
        self.forecasts.insert(stage_index, forecast) != Some(forecast)
    }

    pub(super) fn set_forecasts(&mut self, forecasts: Vec<(u32, Forecast)>) {
        self.forecasts = forecasts.into_iter().collect();
    }

    /// Selects the segments to deal and to claim for `consumer`.
    pub(super) fn select_segments(
        &mut self,
        consumer: &Consumer,
        claims: &Claims,
        entries: &BTreeMap<SegmentId, Entry>,
        parameters: SharingParameters,
    ) {
        let party_count = parameters.party_count;
        let claim_layer_count = match consumer.limit_bytes {
            Some(_) => CLAIM_LAYER_COUNT,
            None => CLAIM_LAYER_COUNT * party_count.div_ceil(PARTIES_PER_CLAIM_DISTANCE),
        };
        let (mut lookahead_bytes, mut layer_count, mut is_previous_small) = (0, 0, true);
        let layer_counts = self.forecasts.values().map(|forecast| forecast.layer_count);
        let attempt = consumer.attempt;
        let may_claim = claims.continuity.is_current(attempt)
            && (consumer.limit_bytes.is_none()
                || layer_counts.sum::<usize>() >= MIN_EARLY_CLAIM_LAYER_COUNT);
        self.segments.clear();
        (self.claimed_count, self.reserved_bytes, self.is_truncated) = (0, 0, false);
        for (distance, stage_index) in (consumer.stage_index..MAX_STAGE_COUNT).enumerate() {
            let Some(forecast) = self.forecasts.get(&stage_index) else {
                break;
            };
            let Some(id) =
                claims.select_segment(attempt, stage_index, forecast.demand, forecast.is_exact)
            else {
                break;
            };
            let id = match consumer.limit_bytes.is_some() || claims.is_decided(id) {
                true => id,
                false => find_dealt_segment(entries, id, parameters.get_quorum_size()),
            };
            let is_claimed = may_claim && layer_count < claim_layer_count;
            let factor = if is_claimed { 1 } else { UNCLAIMED_SIZE_FACTOR };
            let entry = entries.get(&id);
            let is_dormant = consumer.limit_bytes.is_some()
                && entry.is_some_and(|entry| entry.spooling.is_dormant());
            let size_bytes = id.demand.get_size_bytes() * factor * usize::from(!is_dormant);
            if distance > 0 {
                lookahead_bytes += size_bytes;
                layer_count += forecast.layer_count;
            }
            let may_exceed = distance == 1 || consumer.limit_bytes.is_some();
            if lookahead_bytes > LOOKAHEAD_BYTES && !(may_exceed && is_previous_small) {
                break;
            }
            if (consumer.limit_bytes)
                .is_some_and(|limit_bytes| self.reserved_bytes + size_bytes > limit_bytes)
            {
                self.is_truncated = true;
                break;
            }
            is_previous_small = size_bytes <= LOOKAHEAD_BYTES
                || entry.is_some_and(|entry| {
                    entry.segment.is_some()
                        || (consumer.limit_bytes.is_some() && entry.spooling.is_settled())
                });
            self.reserved_bytes += size_bytes;
            self.claimed_count += usize::from(is_claimed);
            self.segments.push(id);
        }
    }
}

/// Returns the largest segment that can replace the unclaimed `id` and is already dealt, or else `id`. A reveal lowers the
/// demands of later stages. The parties converge, because one that has a quorum's dealings announces them.
fn find_dealt_segment(
    entries: &BTreeMap<SegmentId, Entry>,
    id: SegmentId,
    quorum_size: usize,
) -> SegmentId {
    let is_replacement = |(other, entry): &(&SegmentId, &Entry)| {
        SegmentId {
            demand: id.demand,
            ..**other
        } == id
            && other.demand.covers_demand(id.demand)
            && other.demand.get_size_bytes() <= LOOKAHEAD_BYTES
            && (entry.parts[0].received_dealers.len() >= quorum_size
                || entry.selection.has_holdings())
    };
    let replacements = entries.iter().filter(is_replacement);
    (replacements.map(|(&other, _)| other))
        .max_by_key(|other| other.demand.get_size_bytes())
        .unwrap_or(id)
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::{PartyId, PartySet};

    use super::*;
    use crate::engine::dealt::pool::dealers::record_holdings;
    use crate::engine::dealt::pool::fixture::{DEMAND, FORECAST, SEGMENT, run_pool_test};

    #[test]
    fn a_larger_segment_is_kept_once_any_party_has_the_dealings_of_a_quorum() {
        let (mut larger, dealers) = (SEGMENT, PartySet::with_all(3));
        larger.demand = DEMAND.scale_counts(2);
        for (is_held, is_announced, expected) in [
            (false, false, SEGMENT),
            (true, false, larger),
            (false, true, larger),
        ] {
            run_pool_test(|pool, context| {
                let part = &mut pool.insert_entry(larger).parts[0];
                part.received_dealers = if is_held { dealers } else { PartySet::EMPTY };
                let holdings = Vec::from_iter(is_announced.then(|| (larger, vec![dealers])));
                record_holdings(pool, context.now, PartyId(1), holdings);
                (pool.window).select_segments(
                    &pool.consumer,
                    &pool.claims,
                    &pool.entries,
                    context.parameters,
                );
                assert_eq!(pool.window.segments, [expected]);
            });
        }
    }

    #[test]
    fn near_segments_are_claimed_and_an_open_job_stays_within_its_limit() {
        run_pool_test(|pool, _| {
            let (window, size_bytes) = (&mut pool.window, DEMAND.get_size_bytes());
            window.set_forecasts(Vec::from_iter((0..3).map(|index| (index, FORECAST))));
            for (party_count, limit_bytes, expected) in [
                (4, None, (3, 2, 4 * size_bytes)),
                (100, None, (3, 3, 3 * size_bytes)),
                (100, Some(3 * size_bytes), (2, 2, 2 * size_bytes)),
                (4, Some(3 * size_bytes), (2, 2, 2 * size_bytes)),
                (4, Some(0), (0, 0, 0)),
            ] {
                pool.consumer.limit_bytes = limit_bytes;
                let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
                window.select_segments(&pool.consumer, &pool.claims, &pool.entries, parameters);
                assert_eq!(
                    (
                        window.segments.len(),
                        window.claimed_count,
                        window.reserved_bytes
                    ),
                    expected
                );
            }
        });
    }
}
