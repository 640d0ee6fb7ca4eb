//! The one parser of every argument that names a file or a folder.

use std::{any::TypeId, path::PathBuf};

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};

/// Makes each path of `command` and of its subcommands refuse a URL.
pub(crate) fn refusing_urls(command: Command) -> Command {
    let local = PathBufValueParser::new().try_map(|path| admin::files::check_not_url(&path).map(|()| path));
    command.mut_subcommands(refusing_urls).mut_args(|arg| {
        let is_path = arg.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        if is_path { arg.value_parser(local.clone()) } else { arg }
    })
}
