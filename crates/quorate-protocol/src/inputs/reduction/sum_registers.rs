//! The registers of a job that decide the dealt sharings of its sums.
//!
//! A register's name has only 64 bits of the sum's ID, and a position. A sum continues at the next position if a
//! register has decided another sum.

use quorate_agreement::register::{RegisterKey, Registers};
use quorate_api::job_id::JobId;
use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

use super::SumSource;
use crate::directory::{JobRegister, JobRegisters};
use crate::inputs::reshared::Replacement;

/// The value of a register.
#[derive(Serialize, Deserialize)]
pub(super) struct Decision {
    /// A later roster epoch inherits the register, but neither has nor needs the sharing.
    pub epoch: Digest,
    pub id: Digest,
    pub replacement: Replacement,
}

fn build_register(id: Digest, position: u32) -> JobRegister {
    let (words, _) = id.0.as_chunks();
    JobRegister::Sum {
        id_prefix: std::array::from_fn(|index| u32::from_le_bytes(words[index])),
        position,
    }
}

/// Yields the sharings that `epoch` has decided for `job`.
pub(super) fn iter_decisions<'a>(
    registers: &'a Registers,
    job: &'a JobId,
    epoch: Digest,
) -> impl Iterator<Item = Decision> + 'a {
    let kind = build_register(Digest::default(), 0).to_index().kind;
    let values = Vec::from_iter(
        registers
            .iter_kind(&job.to_group(), kind)
            .map(|(key, value)| (key.index, value.clone())),
    );
    values.into_iter().filter_map(move |(index, value)| {
        let (decision, position): (Decision, _) =
            (postcard::from_bytes(&value).ok()?, index.fields[2]);
        ((decision.epoch, index) == (epoch, build_register(decision.id, position).to_index())
            && SumSource::Plan(job.clone(), 0).to_exchange_id(decision.id) == decision.id)
            .then_some(decision)
    })
}

/// Returns the first undecided register of the sum `id`.
pub(super) fn find_open_register(registers: &Registers, job: &JobId, id: Digest) -> RegisterKey {
    let mut position = 0;
    loop {
        let key = job.to_register_key(build_register(id, position));
        if registers.get_decision(&key).is_none() || position == u32::MAX {
            return key;
        }
        position += 1;
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::Field;
    use quorate_types::ids::encode_value;

    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{
        create_context, create_resources, decide_with_peers, get_job_id,
    };

    #[test]
    fn sums_with_equal_prefixes_get_a_register_each() {
        let mut outbox = Outbox::default();
        let directory = &mut create_resources(&mut create_context(&mut outbox)).directory;
        let (job, epoch) = (get_job_id(), Digest::default());
        let ids = [1, 2].map(|byte| {
            let mut id = Digest::default();
            id.0[20] = byte;
            SumSource::Plan(job.clone(), 0).to_exchange_id(id)
        });
        let mut values = Vec::new();
        for id in ids {
            let replacement = encode_value(&(id, Field::Prime, 1_usize, 1_usize));
            let replacement = postcard::from_bytes(&replacement).unwrap();
            let key = find_open_register(directory.get_registers(), &job, id);
            values.push((
                key,
                encode_value(&Decision {
                    epoch,
                    id,
                    replacement,
                }),
            ));
            decide_with_peers(directory, &values);
        }
        let decisions = iter_decisions(directory.get_registers(), &job, epoch);
        let decisions = decisions.map(|decision| decision.id);
        assert_eq!(Vec::from_iter(decisions), ids);
    }
}
