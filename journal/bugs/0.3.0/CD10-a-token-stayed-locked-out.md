# CD10. A token stayed locked out after Keystone had lost some calls

- **Found by** an outside test of [the fix for E8b](E8-stuck-keystone-call.md).
- **Seen:** Keystone answered no call for 3 s. Afterwards a token in steady use got no answer in 30 s.
- **Cause:** a regression. The token's second and last call was now spent after 1 s, while Keystone still hung.
- **Fix:** that early call is an extra one. The last is kept until Keystone has answered a later call, or for 20 s, as before.
- **Test:** the case CD10.
