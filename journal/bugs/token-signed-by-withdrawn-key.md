# `berth token` signed with a withdrawn key

**How it showed.** A tester of tokens withdrew the folder's key. `berth token` went on printing tokens that every node refused, and said nothing. Its output could replace a host's good token.

**Cause.** The command never looked at the folder's public keys.

**Fix.** It fails, and prints no token, if the folder has `token-keys.json` and the signing key is not in it. With `--cluster` it does not look, since the folder may be another cluster's.

**Test.** `TestNoTokenIsSignedWithAWithdrawnKey`, with the mutant `token_is_signed_with_a_withdrawn_key`.

**Cost.** To sign with a key that the folder does not know, give `--cluster`.

**Attacked.** A reviewing model got no token with a withdrawn key, whether it was the folder's or named with `--signer`, nor with a damaged file of keys. A new key signed.
