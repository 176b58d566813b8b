# B460: an API server closed a connection without saying so

**How it showed.** `test_bad_input` of `make clients` failed once on a busy machine: the server closed a kept connection under a request, without a reply. That run kept no trace, so the cause is inferred.

**Cause.** A refusal can be ready before its request's body has come. hyper then closes an HTTP/1 connection after the reply, but the reply did not say so. The client may already have sent its next request.

**Fix.** The server reads a short rest of the body before it replies. If that takes over 50 ms, or the rest is long, the reply has `Connection: close`.

**Test.** `a_reply_says_so_if_an_unread_body_ends_its_connection`.

**Cost.** A refusal waits for up to 50 ms for a body that has yet to come.

**Attacked** with raw sockets on `meshgate up`, plain and over TLS. Without the fix, a 401 or 404 whose body came 10 ms late lost the next request every time, and the test fails. With it, late, missing, chunked, malformed, trickled, pipelined and large (5 MB) bodies and `Expect: 100-continue` left no connection closed unannounced. 5,000 strangers' unfinished bodies of 60 kB, one after the other, did not raise the peak of memory. Two small things: a refusal with `Expect` now closes even if the body came unasked, and on HTTP/1.0 hyper makes the header `close, keep-alive`.
