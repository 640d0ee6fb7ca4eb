//! Invitations, with which new nodes join a cluster without holding its admin token.
//!
//! A node trades an invitation for a number and certificates. Its private keys never leave its machine.

use std::{path::Path, str::FromStr, time::Duration};

use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};

use super::new_token;
use crate::{Admin, Profile, api, files};

/// The start of every invitation, which names its format.
const PREFIX: &str = "splitsum1.";

/// A cluster's admin addresses and certificate authority, with a token that is good only for joining.
#[derive(Clone, Debug)]
pub struct Invitation(pub Profile);

impl Invitation {
    /// Reads an invitation from a file, or from standard input if `path` is `-`.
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

/// Makes an invitation with which any number of nodes can join during the next `valid_for`.
pub async fn invite(admin: &Admin, valid_for: Duration) -> Result<Invitation> {
    let token = new_token();
    admin.call(&api::Invite { token: token_hash(token.expose()), valid_secs: valid_for.as_secs() }).await?;
    let urls = admin.profile().urls.iter().take(3).cloned().collect();
    Ok(Invitation(Profile { urls, ca: admin.profile().ca.clone(), token }))
}
