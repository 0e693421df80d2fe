# Confirming a repeated input

A submission that repeated the saved amounts only read the slot. The commit of an earlier replacement that had timed out
could still be held by one party or a link, and won the next register after the later command had exited 0.

| option | verdict |
| --- | --- |
| Read from more parties. | A request in flight is invisible to any read. |
| Save the repeated amounts as a new revision. | Correct, but each repetition uploads a bundle, changes the receipt and uses one of 16 revisions. |
| Decide a confirmation in the next register. | Chosen. It stores no blob and keeps the receipt. A repetition costs one decision, and a first submission nothing. |

A confirmation has a nonce, so that a command never takes an earlier command's confirmation for its own.

The simulator had missed the fault, because its checker admitted a submission with an unknown outcome at any later time.
With the stricter checker and delayed commits, 4 of 300 seeds fail when confirmations are disabled.
