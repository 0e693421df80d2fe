# Reshared input bits counted as an eighth of their memory

**Found by** a model reading the code.

**Cause.** With PRSS, a stage's estimate counts one bit per input bit, as in a masked bundle. An input that has moved to new parties has explicit shares, of a byte per bit.
At the limit of 67,108,864 elements of one input, a job held 56 MiB that the budget did not count.

**Fix.** The context of a plan lists the banks whose inputs are inherited, and their bits count as bytes. No stage, label or format changes.

**Test.** `a_reshared_input_bit_counts_as_a_byte` checks the estimate. No test measures a party's memory with such an input.

**Cost.** Fewer such jobs run at once.
