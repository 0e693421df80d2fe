# A hung first address of a host name hid the second

**Found by** a model testing the transport.

**How it showed.** The first of two proxies was frozen, or had lost its upstream. Clients found no party reachable, although the second proxy worked.

**Cause.** The addresses raced only for the TCP handshake, which the kernel of a frozen process completes.

**Fix.** They race until the end of the TLS handshake: for parties, clients and the transfers of the roster's chain. A refusal takes precedence over other errors.

**Test.** `an_address_that_completes_only_the_tcp_handshake_does_not_block_the_next`.

**Cost.** A host with several addresses gets a second handshake if the first takes over 250 ms.
