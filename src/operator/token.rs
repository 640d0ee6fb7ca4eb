//! `splitsum token`: tokens for the admin API that only read, or that serve one partner.

use std::path::{Path, PathBuf};

use admin::{Admin, Profile, api, files, setup::new_token};
use aggregator::token_hash;
use anyhow::{Context, Result, ensure};

use super::CommandGroup;
use crate::print;

pub(crate) type Args = CommandGroup<Command>;

/// Make, list and revoke tokens that only read, or that serve one partner.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the limited tokens. This is the default.
    List,
    /// Make a token, and write a profile that holds it. Without --partner it reads everything but secrets.
    New {
        /// What `token list` and `audit` call it
        name: String,
        /// Let it see only this partner's tasks, and launch, pause and end those
        #[arg(long, value_name = "NAME")]
        partner: Option<String>,
        /// Let a partner's token change nothing
        #[arg(long)]
        read_only: bool,
        /// The new profile, which its holder gives as --profile
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// End a token at once.
    Revoke {
        /// Its name
        name: String,
    },
}

pub(crate) async fn run(Args { operator, command }: Args) -> Result<()> {
    let admin = operator.admin()?;
    let list = async || admin.call(&api::ListTokens {}).await;
    match command.unwrap_or(Command::List) {
        Command::List => {}
        Command::New { name, partner, read_only, out } => {
            // The audit log records this as it is given.
            let read_only = read_only || partner.is_none();
            add(&admin, api::TokenInfo { name, partner, read_only, id: None }, &out).await?;
            print::say!("{} is a secret. Give it to the token's holder alone", out.display());
        }
        Command::Revoke { name } => {
            let token = list().await?.into_iter().find(|token| token.name == name);
            let token =
                token.with_context(|| format!("no token is named {name:?}: see `splitsum token list`"))?;
            admin.call(&api::RevokeToken { name, id: token.id }).await?;
        }
    }
    let tokens = Vec::from_iter(list().await?.into_iter().map(|it| api::TokenInfo { id: None, ..it }));
    operator.report(&tokens, |tokens| {
        let rows = tokens.iter().cloned().map(|api::TokenInfo { name, partner, read_only, .. }| {
            let may = if read_only { "read" } else { "read, launch, pause and end" };
            [name, partner.unwrap_or("(all)".into()), may.into()]
        });
        print::table(["name", "partner", "may"], rows)
    })
}

/// The file is staged first, so that a folder which cannot be written leaves no token in force.
async fn add(admin: &Admin, info: api::TokenInfo, out: &Path) -> Result<()> {
    ensure!(!out.exists(), "{} exists already: name a new file", out.display());
    let (profile, staged) =
        (Profile { token: new_token(), ..admin.profile().clone() }, out.with_added_extension("new"));
    profile.write(&staged)?;
    let call = api::AddToken { info, token: token_hash(profile.token.expose()) };
    if let Err(error) = admin.call(&call).await {
        _ = std::fs::remove_file(staged);
        return Err(error).context("no profile was written");
    }
    files::rename(&staged, out)
}
