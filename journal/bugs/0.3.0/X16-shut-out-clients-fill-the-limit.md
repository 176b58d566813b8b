# X16: clients that `allowed_cidrs` had shut out kept a listener full

**Found by** an outside test of the reviews' leads.

**How it showed.** One client filled a limit of 5, was shut out, and closed its sockets. No other could connect.

**Cause.** Its own host dropped its FINs, so the member's host never cut those flows.

**Fix.** That of [L9](L9-cut-connections-double-the-limit.md).

**Test.** `clients_that_are_shut_out_fill_no_limit`.

**Cost.** L9's.
