# An unrelated approval gave a carried input another recipient

**Found by** a model-labelled review, before any release.

**How it showed.** A bank deleted a supervisor from its `recipients`, submitted, and approved another version. The supervisor's report then included that bank's carried input.

**Cause.** The parties took the bank's approval of the lowest version that has the recipient as its consent. The client adds a name only with the first approval in time,
and only for a version after the bank's own joining.

**Fix.** The parties apply the client's rule.

**Test.** `an_approval_restores_no_recipient_that_the_bank_has_deleted_from_its_policy`.
