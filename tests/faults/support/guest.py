"""Runs one agent in a QEMU guest on the bridge, so that a script can suspend it or revert it to a snapshot.

It needs Debian's qemu-system-x86, qemu-utils, busybox-static and linux-image-cloud-amd64, but not KVM. If they are
unpacked instead of installed, GUEST_PACKAGE_ROOT names that directory.
"""

import http.client
import json
import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bridged_network import BridgedFleet, format_address, run_shell
from harness import ZROUTE, Node

PACKAGE_ROOT = Path(os.environ.get("GUEST_PACKAGE_ROOT", "/"))
MODULE_NAMES = (
    "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net"
).split()
API_TOKEN = "guest-api-token-0123456789"


class Guest(Node):
    """pause() stops the virtual machine and its clocks, as `virsh suspend` or a snapshot does."""

    def __init__(self, fleet: BridgedFleet, name: str, region: str) -> None:
        super().__init__(fleet, name, region, "10.7.0.200")
        self.gossip_address, self.advertise_address = format_address(self.ip), None

    def build_initramfs(self, kernel_release: str, seeds: Sequence[Any]) -> Path:
        root = self.fleet.directory / "guest"
        libraries = re.findall(r"/\S+", run_shell(f"ldd {ZROUTE}"))
        for directory in (
            "bin",
            "dev",
            "proc",
            "tmp",
            *(Path(library).parent.relative_to("/") for library in libraries),
        ):
            (root / directory).mkdir(parents=True, exist_ok=True)
        for library in libraries:
            shutil.copy(library, root / library[1:])
        for module_name in MODULE_NAMES:
            shutil.copy(next((PACKAGE_ROOT / "lib/modules" / kernel_release).rglob(f"{module_name}.ko")), root)
        shutil.copy(PACKAGE_ROOT / "bin/busybox", root / "bin")
        shutil.copy(self.key_file, root / "cluster.key")
        run_shell(f"strip -o {root}/bin/zroute {ZROUTE}")
        (root / "api.token").write_text(API_TOKEN)
        (root / "init").write_text(
            f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t devtmpfs dev /dev; mount -t tmpfs tmpfs /tmp
for name in {" ".join(MODULE_NAMES)}; do insmod /$name.ko; done
echo 4194304 | tee /proc/sys/net/core/rmem_max > /proc/sys/net/core/wmem_max
ip link set lo up; ip link set eth0 up; ip address add {self.ip}/16 dev eth0
zroute agent --node {self.name} --region {self.region} --data-dir /tmp/data --table-path /tmp/table \\
    --key-file /cluster.key --api-token-file /api.token --api-addr {self.ip}:7400 --gossip-addr {self.gossip_address} \\
    --allow-plain-text {" ".join(f"--join {seed.gossip_address}" for seed in seeds)}
"""
        )
        (root / "init").chmod(0o755)
        run_shell(f"cd {root} && find . | bin/busybox cpio -o -H newc > ../initramfs 2> /dev/null")
        return root.with_name("initramfs")

    def start(self, seeds: Any = (), bootstrap: bool = False) -> None:
        kernel = max((PACKAGE_ROOT / "boot").glob("vmlinuz-*-cloud-amd64"))
        initramfs = self.build_initramfs(kernel.name.removeprefix("vmlinuz-"), seeds)
        snapshot_file = self.fleet.directory / "snapshots.qcow2"
        run_shell(f"qemu-img create -f qcow2 {snapshot_file} 1M")
        run_shell("ip tuntap add tap0 mode tap && ip link set tap0 master br0 up")
        arguments = (
            f"{PACKAGE_ROOT}/usr/bin/qemu-system-x86_64 -L {PACKAGE_ROOT}/usr/share/qemu "
            f"-L {PACKAGE_ROOT}/usr/share/seabios "
            f"-accel tcg -cpu max -m 512 -nodefaults -display none -no-reboot -monitor stdio "
            f"-serial file:{self.log_path} "
            f"-kernel {kernel} -initrd {initramfs} -netdev tap,id=net,ifname=tap0,script=no,downscript=no "
            f"-device virtio-net-pci,netdev=net,romfile= -drive if=none,file={snapshot_file}"
        ).split()
        library_path = f"{PACKAGE_ROOT}/usr/lib/x86_64-linux-gnu:{PACKAGE_ROOT}/lib/x86_64-linux-gnu"
        self.process = subprocess.Popen(
            [*arguments, "-append", "console=ttyS0 quiet panic=-1"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            env={**os.environ, "LD_LIBRARY_PATH": library_path},
        )

    def send_monitor_command(self, command: str) -> None:
        assert self.process and self.process.stdin
        self.process.stdin.write(f"{command}\n".encode())

    def pause(self) -> None:
        self.send_monitor_command("stop")

    def resume(self) -> None:
        self.send_monitor_command("cont")

    def save_snapshot(self) -> None:
        """Save the guest's memory, which also holds its files. The guest then continues."""
        self.send_monitor_command("savevm saved")

    def load_snapshot(self) -> None:
        self.send_monitor_command("loadvm saved")

    def send_request(self, method: str, path: str, body: Any = None, timeout_s: float = 30) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.ip, 7400, timeout=timeout_s)
        try:
            encoded_body = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, encoded_body, {"Authorization": f"Bearer {API_TOKEN}"})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()
