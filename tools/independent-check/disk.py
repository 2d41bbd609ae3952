"""The spill disk: an ext4 image on a loop device, which can be filled and frozen."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from record import append_event


class SpillDisk:
    def __init__(self, directory: Path, size_bytes: int) -> None:
        self.directory = directory
        self.image_path = directory / "spill.img"
        self.mount_path = directory / "spill"
        self.mount_path.mkdir()
        with self.image_path.open("wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-b4096", self.image_path], check=True)
        subprocess.run(
            ["mount", "-oloop", self.image_path, self.mount_path], check=True
        )

    def verify_mount(self) -> None:
        """Raises unless mount_path is on the loop device of image_path."""
        device = self.mount_path.stat().st_dev
        device_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
        backing_path = (device_path / "loop/backing_file").read_text().strip()
        if not self.image_path.samefile(backing_path):
            raise RuntimeError(f"{self.mount_path} is backed by {backing_path}")

    @contextmanager
    def fill_disk(self) -> Iterator[None]:
        self.verify_mount()
        filler_path = self.mount_path / "filler"
        # ext4 keeps the blocks that a failed fallocate has allocated.
        size_bytes = self.image_path.stat().st_size
        command = ["fallocate", f"--length={size_bytes}", str(filler_path)]
        subprocess.run(command, check=False, stderr=subprocess.DEVNULL)
        yield
        filler_path.unlink()

    @contextmanager
    def freeze_disk(self) -> Iterator[None]:
        self.verify_mount()
        append_event(self.directory, "disk_frozen")
        subprocess.run(["fsfreeze", "--freeze", self.mount_path], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.mount_path], check=True)
            append_event(self.directory, "disk_thawed")

    def remove_disk(self) -> None:
        subprocess.run(["umount", "--lazy", self.mount_path], check=True)
        self.image_path.unlink()
