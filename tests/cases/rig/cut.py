"""Kills a command between two of its steps."""

from rig.base import *


def kill_after(file, delay, *args):
    """Runs a command, and kills it `delay` seconds after `file` appears. Returns whether the file is left."""
    set_up_ends()
    child = spawn(*args)
    while child.poll() is None and not file.exists():
        pass
    until = time.monotonic() + delay
    while time.monotonic() < until:
        pass
    child.kill()
    child.wait()
    return file.exists()


def delays():
    """Delays for `kill_after` to try, from 0.2 to 100 ms."""
    for _ in range(5):
        yield from (0.0002 * 1.25**step for step in range(29))
    raise RuntimeError("the command was never killed at the right moment")
