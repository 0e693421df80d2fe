# A scalar's own column of signs was ignored

**Found by** a model testing the clients.

**How it showed.** `pnl` 900 beside `pnl_sign` `negative` was released as 900.

**Cause.** All columns of signs were dismissed for a scalar, since they describe the rows.

**Fix.** A column that is named after the scalar is checked.

**Test.** `a_scalar_has_the_signs_of_its_own_column_only`.

**Cost.** None.
