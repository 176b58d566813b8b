# DF4. `status` missed a physical device without a carrier

- **Found by:** an outside test of the fix for [CC3](CC3-trace-ignores-the-physical-device.md).
- **How it showed:** a provider network's cable was pulled. No packet passed, and `status` said that all was well.
- **Cause:** a device counted as missing only if its socket had failed, which takes one that is set down.
- **Fix:** the agent asks the kernel for the carrier too, for `status` and for the gauge.
- **The same in `meshgate trace`,** which said "Sent to the outside". It now asks the same question.
- **Test:** the cases DF4 and DF4b.
- **Cost:** one question to the kernel about each such device, whenever the agent reviews its warnings.
