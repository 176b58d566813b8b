# FC5. A member that logged to the journal never started

- **Found by:** an outside test of the fix for [EC1](EC1-own-log-hid-a-full-disk.md).
- **How it showed:** with `ETCD_LOG_OUTPUTS=systemd/journal` etcd kept exiting, and the member gave up its sound disk.
- **Cause:** standard error was added beside the journal too, on the untried guess that etcd would ignore it. It refuses to start.
- **Fix:** a value that names the journal is left alone. Such a member still keeps a disk that has little free room.
- **Test:** the case FC5.
- **Cost:** none.
