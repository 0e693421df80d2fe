# A new configuration approved changes that the bank had refused

**Found by** a model testing the operator's tools.

**How it showed.** A bank had not approved a change that added parties and a recipient. After the loss of its host, it ran `config create` with the
fingerprint of the deployment. Its next input was saved at those parties, for that recipient.

**Cause.** Every client extends `roster.toml`, and the fingerprint need only name an earlier version of it. The policy and the consent were derived from the last version.

**Fix.** They are derived from the version that the fingerprint names. The command says so if the file has a later one.

**Rejected.** Refusing a file with a later version: the restored file of every running bank has one.

**Test.** `a_new_configuration_accepts_only_the_version_of_its_fingerprint`.

**Cost.** A bank that passes an outdated fingerprint must approve the parties again, and list the added recipients itself if the parties already have its approval.
