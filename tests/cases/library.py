"""Builds a small program against the client library, as the manual says to.

The checkout is $SPLITSUM_SOURCE, or else the one that holds this folder. $CARGO_TARGET_DIR saves building it all again.
"""

from rig import *


def cargo(verb, source, *arguments):
    here = pathlib.Path(__file__).resolve()
    checkout = os.environ.get("SPLITSUM_SOURCE") or next(
        folder for folder in here.parents if (folder / "crates/client").is_dir()
    )
    (WORK / "program/src").mkdir(parents=True, exist_ok=True)
    (WORK / "program/src/main.rs").write_text(source)
    shutil.copy(pathlib.Path(checkout, "Cargo.lock"), WORK / "program")
    (WORK / "program/Cargo.toml").write_text(
        '[package]\nname = "program"\nedition = "2024"\n[workspace]\n[profile.dev]\ndebug = false\n[dependencies]\n'
        f'splitsum-client = {{ path = "{checkout}/crates/client" }}\ntokio = {{ version = "1", features = ["rt-multi-thread", "macros"] }}\n'
    )
    return subprocess.run(
        ["cargo", verb, "--quiet", *map(str, arguments)], cwd=WORK / "program", capture_output=True, text=True
    )
