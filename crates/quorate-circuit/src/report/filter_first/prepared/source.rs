//! The two forms in which a prepared filter finds its rows.

use quorate_math::Field;

use super::draws::DrawTables;
use super::indices::DrawIndices;
use super::rows::RowTables;
use super::stored_keys::{DRAWN_MASKS, MASKED_KEYS, StoredKeys};
use crate::Builder;
use crate::report::filter_first::pivot::Sample;
use crate::report::holders::ClearedBits;
use crate::report::variables::MASKED_SUM;
use crate::stage::NodeId;

/// The prepared bits per row of [`RowTables`].
const ROW_TABLE_BIT_COUNT: usize = 302;

/// The published rows of a filter.
#[derive(Clone, Copy)]
pub(super) struct RowSource {
    pub row_count: usize,
    /// The number of bits of a row that are ranked.
    pub bit_count: usize,
    pub form: RowForm,
}

#[derive(Clone, Copy)]
pub(super) enum RowForm {
    /// Totals under the conversion mask, of which these bits are ranked as zeros.
    Totals(ClearedBits),
    /// See [`StoredKeys`].
    Keys,
}

impl RowSource {
    /// Returns the number of prepared bits per row.
    pub fn count_table_bits(self) -> usize {
        match self.form {
            RowForm::Totals(_) => ROW_TABLE_BIT_COUNT,
            RowForm::Keys => self.get_keys().count_table_bits(),
        }
    }

    /// Stores the tables of the rows, and of the draws at `indices`. Totals have the 62 planes `mask_bits`.
    pub fn prepare_tables(
        self,
        builder: &mut Builder,
        mask_bits: &[NodeId],
        indices: Option<&DrawIndices>,
    ) {
        match (self.form, indices) {
            (RowForm::Totals(_), _) => {
                RowTables::new(builder, self.row_count, self.bit_count, Some(mask_bits));
                indices.map(|indices| DrawTables::new(builder, indices, Some(mask_bits)));
            }
            (RowForm::Keys, Some(indices)) => {
                self.get_keys().read_monomials(builder, true);
                self.get_keys().prepare_draws(builder, indices);
            }
            (RowForm::Keys, None) => {}
        }
    }

    /// Keeps the variables of [`Self::prepare_tables`], in each stage before the first that reads the rows.
    pub fn retain_tables(self, builder: &mut Builder, sample: Option<Sample>) {
        let unused = &mut Builder::new(Field::Binary);
        let indices = sample.map(|sample| DrawIndices::new(unused, sample, false));
        match (self.form, indices) {
            (RowForm::Totals(_), indices) => {
                self.read_totals(unused).retain_variables(builder);
                if let Some(indices) = indices {
                    DrawTables::new(unused, &indices, None).retain_variables(builder);
                }
            }
            (RowForm::Keys, Some(_)) => {
                self.retain_monomials(builder);
                builder.retain_variable(DRAWN_MASKS);
            }
            (RowForm::Keys, None) => {}
        }
    }

    /// Keeps the published rows.
    pub fn retain_published_rows(self, builder: &mut Builder) {
        builder.retain_variable(match self.form {
            RowForm::Totals(_) => MASKED_SUM,
            RowForm::Keys => MASKED_KEYS,
        });
    }

    /// Returns the bits `[bit][draw]` of the rows at `indices`, in layer 3 at most. It also stores what later stages
    /// need to read all rows, within four rounds.
    pub fn fetch_draws(self, builder: &mut Builder, indices: &DrawIndices) -> NodeId {
        self.retain_published_rows(builder);
        let RowForm::Totals(cleared_bits) = self.form else {
            self.retain_monomials(builder);
            return self.get_keys().fetch_keys(builder, indices);
        };
        let rows = self.read_totals(builder);
        let borrows = rows.publish_borrows(builder, 4);
        rows.store_borrows(builder, &borrows);
        let draws = DrawTables::new(builder, indices, None);
        draws.fetch_totals(
            builder,
            indices,
            self.row_count,
            self.bit_count,
            cleared_bits,
        )
    }

    /// Returns the monomials of the complemented digits, in the stage after [`Self::fetch_draws`].
    pub fn compute_complements(self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        self.retain_published_rows(builder);
        let RowForm::Totals(cleared_bits) = self.form else {
            return self.get_keys().compute_complements(builder);
        };
        let rows = self.read_totals(builder);
        let borrows = rows.read_borrows(builder);
        rows.retain_borrows(builder);
        rows.compute_complements(builder, &borrows, cleared_bits)
    }

    /// Returns the bit planes of the rows: in the stage after [`Self::compute_complements`] if they are
    /// `is_filtered`, and otherwise within three rounds.
    pub fn compute_planes(self, builder: &mut Builder, is_filtered: bool) -> Vec<NodeId> {
        let RowForm::Totals(cleared_bits) = self.form else {
            return self.get_keys().compute_planes(builder);
        };
        let rows = self.read_totals(builder);
        let borrows = match is_filtered {
            true => rows.read_borrows(builder),
            false => rows.publish_borrows(builder, 3),
        };
        rows.compute_planes(builder, &borrows, cleared_bits)
    }

    pub fn get_keys(self) -> StoredKeys {
        StoredKeys {
            row_count: self.row_count,
            bit_count: self.bit_count,
        }
    }

    fn retain_monomials(self, builder: &mut Builder) {
        let unused = &mut Builder::new(Field::Binary);
        let (_, tables) = self.get_keys().read_monomials(unused, false);
        tables.retain_variables(builder);
    }

    fn read_totals(self, builder: &mut Builder) -> RowTables {
        RowTables::new(builder, self.row_count, self.bit_count, None)
    }
}
