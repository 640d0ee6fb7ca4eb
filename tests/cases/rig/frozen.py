"""Gives a node of `machines` an ext4 file system of its own, which can be frozen so that every write to it hangs. Needs root."""

import fcntl
from rig.machines import *
from rig.disks import own_mounts, run

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


class Disk:
    @setting_up()
    def __init__(self, node):
        image = WORK / f"{node.name}.img"
        node.kill(signal.SIGINT)
        run("truncate", "-s", "4G", image)
        run("mkfs.ext4", "-q", "-m0", "-d", node.data, image)
        run("mount", "-o", "loop", image, node.data)
        undo.callback(subprocess.run, ["umount", "-l", node.data], capture_output=True)
        self.handle = os.open(node.data, os.O_RDONLY)
        if os.fstat(self.handle).st_dev == WORK.stat().st_dev:
            raise RuntimeError("the node has no file system of its own")
        undo.callback(os.close, self.handle)
        undo.callback(self.thaw)
        node.start()

    def hang(self):
        set_up_ends()
        fcntl.ioctl(self.handle, FIFREEZE, 0)

    def thaw(self):
        with contextlib.suppress(OSError):
            fcntl.ioctl(self.handle, FITHAW, 0)
