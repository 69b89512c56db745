"""Creates, copies and breaks one node's disk. An ext4 image must be mounted in a mount namespace of its own."""

import fcntl
import os
import random
import shutil
import struct
import subprocess
from contextlib import suppress

from .commands import HarnessError, wait_until
from .node import Node

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
BLOCK_SIZE = 4096


def create_image(node: Node) -> None:
    image = node.directory / "image"
    subprocess.run(["mkfs.ext4", "-q", "-b", str(BLOCK_SIZE), "-i", "8192", "-m", "0", image, "100m" if node.role == "keyper" else "1500m"], check=True, stdout=subprocess.DEVNULL)
    mount_image(node)


def mount_image(node: Node) -> None:
    subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=60", node.directory / "image", node.mount_point], check=True)


def unmount_image(node: Node) -> None:
    if not wait_until(lambda: subprocess.run(["umount", node.mount_point], capture_output=True, check=False).returncode == 0, 10):
        raise HarnessError(f"{node.mount_point} is still busy after 10 s")


def require_image(node: Node) -> None:
    """Keeps a fault from reaching the machine's own file system."""
    if not node.mount_point.is_mount() or not (node.directory / "image").exists():
        raise HarnessError(f"{node.mount_point} is not the mount point of the node's image")


def control_file_system(node: Node, request: int, argument: int = 0) -> None:
    require_image(node)
    descriptor = os.open(node.mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, request, struct.pack("I", argument))
    finally:
        os.close(descriptor)


def shut_down_file_system(node: Node) -> None:
    """Discards what is not synced, and fails all further I/O until the image is mounted again."""
    control_file_system(node, EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)


def set_frozen(node: Node, is_frozen: bool) -> None:
    control_file_system(node, FIFREEZE if is_frozen else FITHAW)


def fill_disk(node: Node) -> None:
    require_image(node)
    path, statistics = node.mount_point / "filler", os.statvfs(node.mount_point)
    with suppress(OSError), path.open("ab", buffering=0) as file:  # ENOSPC ends this.
        os.posix_fallocate(file.fileno(), 0, max(statistics.f_bavail * statistics.f_bsize - 2**20, 1))
        while True:
            file.write(bytes(BLOCK_SIZE))


def free_disk(node: Node) -> None:
    (node.mount_point / "filler").unlink(missing_ok=True)


def sync_disk(node: Node) -> None:
    """Keeps a later power loss from undoing the harness's own writes, or from emptying the files that it has restored."""
    if node.mount_point.is_mount():
        subprocess.run(["sync", "--file-system", node.mount_point], check=True)


def wipe_data(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    sync_disk(node)


def copy_data(node: Node, label: str) -> None:
    """Takes a crash-consistent copy of the data directory."""
    shutil.rmtree(node.directory / label, ignore_errors=True)
    with node.suspend_process():
        shutil.copytree(node.data_directory, node.directory / label, ignore=shutil.ignore_patterns("reserve"))


def restore_data(node: Node, label: str) -> None:
    wipe_data(node)
    shutil.copytree(node.directory / label, node.data_directory)
    sync_disk(node)


def damage_file(node: Node, generator: random.Random) -> str:
    """Flips a bit of a random file, zeroes a block, truncates it or deletes it, and describes that."""
    try:
        paths = [path for path in sorted(node.data_directory.rglob("*")) if path.is_file() and path.stat().st_size]
        directory = generator.choice(sorted({path.parent for path in paths if "reserve" not in str(path.parent) and "superseded" not in str(path.parent)}))
        path, kind = generator.choice([path for path in paths if path.parent == directory]), generator.choice(["flip", "zero", "truncate", "delete"])
        with path.open("r+b") as file:
            content = file.read()
            offset = generator.randrange(max(len(content.rstrip(b"\0")), 1))
            if kind == "flip":
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))
            elif kind == "zero":
                file.write(bytes(min(BLOCK_SIZE, len(content) - file.seek(offset - offset % BLOCK_SIZE))))
            elif kind == "truncate":
                file.truncate(offset)
            else:
                path.unlink()
    except (FileNotFoundError, IndexError):
        return "none, because the node has replaced the file"
    sync_disk(node)
    return f"{kind} {path.relative_to(node.data_directory)} at {offset} of {len(content)}"
