//! Adding a node: an operator invites, and the node trades the invitation for a number and certificates.
//! Its private keys never leave its machine.

use std::{
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};

use super::{NodePlan, folder::Unsigned, new_token};
use crate::{
    admin::{Admin, Profile, api},
    files, token_hash,
};

const PREFIX: &str = "splitsum1.";

/// Where the cluster is, how to recognise it, and a token that is good for joining only.
#[derive(Clone, Debug)]
pub struct Invitation(Profile);

impl Invitation {
    /// Reads a file, or for `-` standard input.
    pub fn read(path: &Path) -> Result<Self> {
        ensure!(
            !path.to_string_lossy().contains(PREFIX),
            "give the invitation in a file, or as `-` on standard input: every user can read a command line"
        );
        let is_piped = path == Path::new("-");
        if is_piped { std::io::read_to_string(std::io::stdin())? } else { files::read_text(path)? }.parse()
    }

    /// The invitation as one word, which is a secret until it runs out.
    pub fn expose(&self) -> String {
        let bytes = postcard::to_stdvec(&self.0).expect("a profile is only strings");
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invitation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let word: String = text.split_whitespace().collect();
        let encoded = word.strip_prefix(PREFIX).with_context(|| {
            format!("an invitation starts with `{PREFIX}`, and comes from `splitsum member invite`")
        })?;
        let profile =
            BASE64_URL_SAFE_NO_PAD.decode(encoded).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        profile.map(Self).context("the invitation is cut short or damaged")
    }
}

/// Lets any number of nodes join for the next `valid_for`.
pub async fn invite(admin: &Admin, valid_for: Duration) -> Result<Invitation> {
    let token = new_token();
    admin.call(&api::Invite { token: token_hash(token.expose()), valid_secs: valid_for.as_secs() }).await?;
    let urls = admin.profile().urls.iter().take(3).cloned().collect();
    Ok(Invitation(Profile { urls, ca: admin.profile().ca.clone(), token }))
}

/// Joins a node to the cluster, makes its folder in `dir`, and returns the path of its configuration.
pub async fn join(dir: &Path, Invitation(profile): &Invitation, plan: &NodePlan) -> Result<PathBuf> {
    let mut node = Unsigned::new(dir, plan).await?;
    // A join writes no data, so a repeat of it must never delete any.
    drop(node.data.take());
    let call = api::Join { member: plan.member.clone(), keys: node.public_keys() };
    let joined = Admin::new(profile.clone())?.call(&call).await.context("cannot join")?;
    node.config.seeds = joined.seeds;
    let config = node.write_keys(joined.id, &profile.ca, &joined.certificates)?;
    crate::config::pins::write(&config.keys_dir, &joined.pins)?;
    node.write_config()
}
