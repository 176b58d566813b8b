"""Starts one machine's roles by hand, as docs/operating/install-by-hand.md describes. Nothing is restarted."""

import shutil
import subprocess
import time

import pulse

CAPTURE_SAMPLE = 8
USERS = """[[user]]
name = "admin"
project = "admin"
roles = ["admin"]
token = "{token}"
"""


def _flags(**values):
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]


class Machine:
    def __init__(self, layout, args):
        self._layout, self._args = layout, args
        self._processes = [p for p in layout.processes if p.machine == args.index]
        self._secret, self._users = args.run / "secret", args.run / "users.toml"
        self._witnesses = args.run / "witnesses"

    def run(self):
        args = self._args
        if not args.data.exists():
            after = "blank disk"
        else:
            after = "kill" if args.no_reboot else "power loss"
        if not args.no_reboot:
            shutil.rmtree(self._witnesses, ignore_errors=True)
        for folder in (args.data, self._witnesses):
            folder.mkdir(parents=True, exist_ok=True)
        self._secret.write_text(self._layout.secret)
        self._users.write_text(USERS.format(token=self._layout.token))
        for process in self._processes:
            self._enrol(process)
        for process in self._processes:
            with open(args.out / f"{process.name}.log", "ab") as log:
                subprocess.Popen(self._command(process), stdout=log, stderr=log)
        pulse.beat(self._layout, args.index, after, list(map(self._apply_log, self._processes)))

    def _enrol(self, process):
        """An agent's enrolment needs the API, which may not be up yet."""
        layout, folder = self._layout, self._args.run / process.name
        flags = _flags(role=process.role, secret=self._secret, out=folder)
        if process.role in ("host", "gateway"):
            api = ",".join(f"http://{server.addresses['listen']}" for server in layout.of("api"))
            flags += _flags(tunnel=process.addresses["tunnel"], api=api, token=layout.token)
            init = [self._args.bin / "meshgate", "init", *_flags(api=api, token=layout.token)]
            while not (folder / "enrolled").exists() and subprocess.run(init, check=False).returncode:
                time.sleep(1)
        else:
            flags += _flags(address=layout.machines[process.machine])
        command = [self._args.bin / "meshgate", "enrol", process.name, *flags]
        while not (folder / "enrolled").exists():
            if subprocess.run(command, check=False, stdout=subprocess.DEVNULL).returncode == 0:
                (folder / "enrolled").touch()
            else:
                time.sleep(1)

    def _apply_log(self, process):
        return self._args.out / f"{process.name}.applied"

    def _command(self, process):
        layout, args, (name, role, _, at) = self._layout, self._args, process
        flags = _flags(credentials=args.run / name / "credentials", metrics_listen=at["metrics"])
        state = _flags(name=name, dir=args.data / name, witness_dir=self._witnesses / name)
        relays = _flags(relays=layout.listed("relay"))
        if role == "store":
            members = ",".join(f"{m.name}={m.addresses['listen']}" for m in layout.of("store"))
            flags += state + _flags(members=members, etcd=args.bin / "etcd")
            return [args.bin / "meshgate", role, *flags]
        if role in ("relay", "api"):
            flags += _flags(listen=at["listen"], store=layout.listed("store"))
            flags += _flags(store_credentials=args.run / name / "store-credentials")
            if role == "api":
                flags += [*relays, *_flags(users=self._users), "--no-tls"]
                # Floating IPs change tenants many times in a run.
                flags += _flags(hold_down_ms=1000)
            return [args.bin / "meshgate", role, *flags]
        flags += state + relays + _flags(role=role, tunnel=at["tunnel"])
        flags += _flags(apply_log=self._apply_log(process), capture_sample=CAPTURE_SAMPLE)
        flags += _flags(tunnel_capture=args.out / f"{name}.pcap")
        wire = (
            _flags(vm_listen=at["vm"]) if role == "host" else _flags(outside_listen=at["outside"])
        )
        return [args.bin / "meshgate-agent", *flags, *wire]
