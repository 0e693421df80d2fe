//! Gathers by a list of indices.

use std::sync::Arc;

use quorate_math::Field;

use super::gather::get_nibble;

/// With shorter runs on average, a loop over the indices is faster than one call per run.
const MIN_MEAN_RUN_LENGTH: usize = 8;

/// The search for runs ends if about this many indices have shorter ones.
const PROBE_LENGTH: usize = 4096;

/// The source indices of a gather.
#[derive(Clone)]
pub(super) enum IndexList {
    Indices(Arc<[u32]>),
    /// Only for elements of one byte. The operands of comparisons with pivots have this form.
    Runs(Arc<[Run]>),
}

/// Indices that are consecutive, or all equal.
pub(super) struct Run {
    start: usize,
    length: usize,
    is_repeated: bool,
}

impl IndexList {
    pub fn new(field: Field, indices: &Arc<[u32]>) -> Self {
        let (mut runs, mut remaining) = (Vec::new(), &indices[..]);
        while let Some(&start) = remaining.first() {
            let covered_length = indices.len() - remaining.len();
            let max_run_count =
                indices.len().min(covered_length + PROBE_LENGTH) / MIN_MEAN_RUN_LENGTH;
            if field != Field::Binary || runs.len() >= max_run_count {
                return Self::Indices(Arc::clone(indices));
            }
            let is_repeated = remaining.get(1) == Some(&start);
            let is_continued =
                |pair: &&[u32]| pair[1].checked_sub(pair[0]) == Some(u32::from(!is_repeated));
            let length = 1 + remaining.windows(2).take_while(is_continued).count();
            runs.push(Run {
                start: start as usize,
                length,
                is_repeated,
            });
            remaining = &remaining[length..];
        }
        Self::Runs(runs.into())
    }

    /// Overwrites `output` with the listed elements of `source`.
    pub fn copy_elements(&self, field: Field, source: &[u8], mut output: &mut [u8]) {
        match (self, field) {
            (Self::Indices(indices), Field::Binary) => copy_arrays::<1>(source, indices, output),
            (Self::Indices(indices), Field::Prime) => copy_arrays::<8>(source, indices, output),
            (Self::Runs(runs), _) => {
                for run in runs.iter() {
                    let elements;
                    (elements, output) = output.split_at_mut(run.length);
                    match run.is_repeated {
                        true => elements.fill(source[run.start]),
                        false => elements.copy_from_slice(&source[run.start..][..run.length]),
                    }
                }
            }
        }
    }
}

/// Overwrites `output` with the elements of `source` at `indices`. Both have two elements per byte.
pub(super) fn copy_listed_nibbles(source: &[u8], indices: &[u32], output: &mut [u8]) {
    let read_element = |index: u32| get_nibble(source, index as usize);
    let (pairs, tail) = indices.as_chunks();
    for (byte, &[low, high]) in output.iter_mut().zip(pairs) {
        *byte = read_element(low) | read_element(high) << 4;
    }
    if let [index] = *tail {
        output[pairs.len()] = read_element(index);
    }
}

fn copy_arrays<const SIZE: usize>(source: &[u8], indices: &[u32], output: &mut [u8]) {
    let source = source.as_chunks::<SIZE>().0;
    for (element, &index) in output.as_chunks_mut().0.iter_mut().zip(indices) {
        *element = source[index as usize];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_copy_the_listed_elements() {
        let indices: Arc<[u32]> = (5..40).chain([39; 30]).chain([7, 3]).chain(0..20).collect();
        let list = IndexList::new(Field::Binary, &indices);
        assert!(matches!(list, IndexList::Runs(_)));
        let mut output = vec![0; indices.len()];
        list.copy_elements(Field::Binary, &Vec::from_iter(0..40), &mut output);
        assert!(
            output
                .iter()
                .map(|&element| u32::from(element))
                .eq(indices.iter().copied())
        );
    }
}
