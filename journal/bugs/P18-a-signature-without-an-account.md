# A connection string with a signature was refused

**Who found it.** A tester of publishing.

**How it showed.** `BlobEndpoint=...;SharedAccessSignature=...` gave "Account must be specified".

**The cause.** That form names the account only in its endpoint.

**The fix.** It is taken from there.

**Tests.** `a_connection_string_with_a_signature_needs_no_account_name`.

**The cost.** None.
