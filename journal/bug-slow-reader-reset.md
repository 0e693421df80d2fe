# `serve` reset a client that read slowly

**Found by** a model testing the clients.

**How it showed.** A client that read a list of 1.5 MB at 4 kB/s got a reset after 49 s.

**Cause.** `TCP_USER_TIMEOUT` counted the time with a zero window, and Linux reopens its window only after about 130 kB have been read.

**Fix.** The timeout applies only while a write is blocked. A response that the send buffer has taken costs the server nothing.

**What remains.** For a larger response, a client below about 5 kB/s sends the same packets as one that reads nothing. The server must close
the second to bound its connections, so **no fix is possible**.

**Test.** `a_response_that_fits_the_send_buffer_outlasts_the_timeout` in `quorate-http/src/server.rs`.

**Cost.** The kernel keeps an unread response for a few minutes after the server has closed the connection.
