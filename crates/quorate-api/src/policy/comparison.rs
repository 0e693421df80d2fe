//! Whether a bank's policy refuses anything that the policy in its saved input accepts.

use super::{DEFAULT_OMITTED_PERCENT, FloorRule, Policy};

impl Policy {
    /// Returns whether any key accepts less than it does in `other`.
    pub fn is_stricter_than(&self, other: &Self) -> bool {
        let Self {
            version: _,
            creators,
            recipients,
            max_top_count,
            max_report_top_count,
            allow_all_totals,
            allow_groups,
            allow_subsets,
            allow_limits,
            floor,
            min_bank_count,
            max_input_age_seconds,
            currencies,
            programs,
            max_skipped_percent,
            max_removed_percent,
            allow_regrouping,
            restatement_window_seconds,
            min_holder_count,
            follow_up_window_seconds,
            max_follow_up_count,
        } = self;
        let lacks_name =
            |own: &[String], other: &[String]| other.iter().any(|name| !own.contains(name));
        lacks_name(creators, &other.creators)
            || lacks_name(recipients, &other.recipients)
            || lacks_name(programs, &other.programs)
            || (!currencies.is_empty()
                && (other.currencies.is_empty() || lacks_name(currencies, &other.currencies)))
            || ![other.floor, FloorRule::Any].contains(floor)
            || is_lower_limit(*max_report_top_count, other.max_report_top_count)
            || is_lower_limit(*max_input_age_seconds, other.max_input_age_seconds)
            || is_lower_limit(other.min_bank_count, *min_bank_count)
            || *max_top_count < other.max_top_count
            // Up to the default, it also limits the ranks that a later report may show.
            || (*max_skipped_percent..other.max_skipped_percent).contains(&DEFAULT_OMITTED_PERCENT)
            || *max_removed_percent < other.max_removed_percent
            || *restatement_window_seconds < other.restatement_window_seconds
            || (other.allows_follow_ups()
                && (*follow_up_window_seconds < other.follow_up_window_seconds
                    || *max_follow_up_count < other.max_follow_up_count))
            || *min_holder_count > other.min_holder_count
            || (other.allow_all_totals && !allow_all_totals)
            || (other.allow_groups && !allow_groups)
            || (other.allow_subsets && !allow_subsets)
            || (other.allow_limits && !allow_limits)
            || (other.allow_regrouping && !allow_regrouping)
    }
}

/// Compares two values, of which `None` is the highest.
fn is_lower_limit<T: Ord>(left: Option<T>, right: Option<T>) -> bool {
    left.is_some_and(|left| right.is_none_or(|right| left < right))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_is_stricter_in_one_direction() {
        let permissive = Policy {
            allow_all_totals: true,
            allow_regrouping: true,
            restatement_window_seconds: 60,
            max_skipped_percent: 5,
            follow_up_window_seconds: 60,
            max_follow_up_count: 2,
            ..Policy::new_for_local_cluster()
        };
        let restrictions: [fn(&mut Policy); 19] = [
            |policy| policy.follow_up_window_seconds = 59,
            |policy| policy.max_follow_up_count = 1,
            |policy| policy.creators.clear(),
            |policy| policy.recipients.clear(),
            |policy| policy.currencies.push("EUR".to_owned()),
            |policy| policy.floor = FloorRule::Never,
            |policy| policy.max_top_count -= 1,
            |policy| policy.max_report_top_count = Some(1),
            |policy| policy.max_input_age_seconds = Some(1),
            |policy| policy.min_bank_count = None,
            |policy| policy.max_skipped_percent = 1,
            |policy| policy.max_removed_percent = 0,
            |policy| policy.restatement_window_seconds = 0,
            |policy| policy.min_holder_count = 2,
            |policy| policy.allow_all_totals = false,
            |policy| policy.allow_groups = false,
            |policy| policy.allow_subsets = false,
            |policy| policy.allow_limits = false,
            |policy| policy.allow_regrouping = false,
        ];
        for restrict_policy in restrictions {
            let mut policy = permissive.clone();
            restrict_policy(&mut policy);
            assert!(policy.is_stricter_than(&permissive), "{policy:?}");
            assert!(!permissive.is_stricter_than(&policy), "{policy:?}");
            assert!(!policy.is_stricter_than(&policy), "{policy:?}");
        }
    }
}
