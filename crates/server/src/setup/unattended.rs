//! Setting a node up with no operator at hand, as a container platform needs: it joins its cluster, or else founds it.
//!
//! An empty disk and a silent cluster never show that there is no cluster. So the first *founder*, of one for each copy, founds one only
//! when all the others have said that they have no node either. Each says so on its admin port, for as long as it waits.
//! That proves something only if no cluster can form without them, so other nodes join only one that has formed.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use admin::{
    Admin, NotAdmitted, Profile,
    api::TaskFilter,
    files::{self, Access, LockedDir},
    setup::{Invitation, invite, new_token},
};
use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use state::control::Authority;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use super::{
    ClusterPlan, NodePlan,
    init::{Origin, found_anew},
    join,
};

/// The admin profile, whose first addresses are the founders'.
const PROFILE: &str = "admin.toml";
/// The file of the [`Founding`]. Without it, nodes only join.
const FOUNDING: &str = "founding.toml";
/// What the first founder asks the others, before a nonce. No admin call begins like this.
const QUESTION: &[u8] = b"splitsum: have you no node?";
/// The pause between two tries.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// How long a founder has to say that it waits, and a caller to ask.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How long each try waits for a cluster that answers but cannot serve yet.
const ADMIN_PATIENCE: Duration = Duration::from_secs(6);
/// A node can usually use its own invitation at once.
const INVITATION_LASTS: Duration = Duration::from_secs(300);
/// Each further one lasts twice as long, up to about a day.
const MAX_DOUBLINGS: u32 = 8;

/// A node's invitation of itself. Each is an entry in the audit log, so a node that keeps being refused makes few.
#[derive(Default)]
struct OwnInvitation {
    last: Option<Invitation>,
    made: u32,
}

impl OwnInvitation {
    async fn get(&mut self, admin: &Admin) -> Result<Invitation> {
        // If the cluster has gone since, it may have to be founded.
        if let Some(last) = &self.last {
            admin.describe(TaskFilter::none()).await?;
            return Ok(Invitation(Profile { token: last.0.token.clone(), ..admin.profile().clone() }));
        }
        let new = invite(admin, INVITATION_LASTS * (1 << self.made.min(MAX_DOUBLINGS))).await?;
        self.made += 1;
        Ok(Invitation(self.last.insert(new).0.clone()))
    }
}

/// What the first founder founds the cluster with. It draws the cluster's secret and keys itself.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Founding {
    cluster: ClusterPlan,
    authority: Authority,
}

/// Writes the files for [`set_up`] to `dir`, and `ca.pem` too. The founders are given by their hosts.
pub async fn prepare(dir: &Path, cluster: ClusterPlan, founders: &[String], port: u16) -> Result<()> {
    let _lock = LockedDir::new(dir).await?;
    ensure!(
        !dir.join(PROFILE).exists(),
        "{} exists, so a cluster was already prepared here",
        dir.join(PROFILE).display()
    );
    cluster.identity(cluster.url.as_ref().context("give the cluster's --url")?)?;
    let admin_port = port.checked_add(1).context("the port is too high")?;
    let urls =
        founders.iter().map(|host| admin::setup::base_url(&format!("https://{}:{admin_port}/", host.trim())));
    let urls: Vec<_> = urls.collect::<Result<_>>().context("--founders")?;
    ensure!(
        std::collections::BTreeSet::from_iter(&urls).len() == urls.len()
            && urls.len() == cluster.copies.count(),
        "--founders: give {} different hosts, with commas between them",
        cluster.copies
    );
    let authority = admin::authority::generate(cluster.role)?;
    let ca = authority.cert_pem.clone();
    files::write(&dir.join("ca.pem"), &ca, Access::Public)?;
    files::write_toml(&dir.join(FOUNDING), &Founding { cluster, authority }, Access::Private)?;
    Profile { urls, token: new_token(), ca }.write(&dir.join(PROFILE))
}

/// Waits until the node's folder in `dir` is whole, and tries meanwhile to make it so. It only reads `secrets`, and does so
/// afresh for each try.
pub async fn set_up(dir: &Path, secrets: &Path, plan: &NodePlan) -> Result<PathBuf> {
    let (config, address) = (plan.config_path(dir), plan.listen.admin);
    let profile = || files::read_toml::<Profile>(&secrets.join(PROFILE));
    let key = key_of(&profile()?);
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let keep_trying = async {
        let (mut last_cause, mut own) = (String::new(), OwnInvitation::default());
        while !config.try_exists()? {
            if let Err(error) = try_once(dir, profile()?, read_founding(secrets)?, plan, &mut own).await {
                let cause = format!("{error:#}");
                if std::mem::replace(&mut last_cause, cause.clone()) != cause {
                    tracing::warn!(cause, "waiting to join the cluster");
                }
                sleep(RETRY_GAP).await;
            }
        }
        anyhow::Ok(())
    };
    tokio::select! {
        outcome = keep_trying => outcome?,
        outcome = say_waiting(listener, key, &plan.member.admin_url) => outcome?,
    }
    Ok(config)
}

fn read_founding(secrets: &Path) -> Result<Option<Founding>> {
    let path = secrets.join(FOUNDING);
    path.exists().then(|| files::read_toml(&path)).transpose()
}

async fn try_once(
    dir: &Path,
    profile: Profile,
    founding: Option<Founding>,
    plan: &NodePlan,
    own: &mut OwnInvitation,
) -> Result<()> {
    let admin = Admin::new(profile)?.with_patience(ADMIN_PATIENCE);
    if let Some(Founding { cluster, .. }) = &founding {
        let mut founders = admin.profile().urls.iter().take(cluster.copies.count());
        ensure!(
            founders.any(|url| url.eq_ignore_ascii_case(&plan.member.admin_url))
                || admin.describe(TaskFilter::none()).await?.formed,
            "the founders have yet to form the cluster"
        );
    }
    let error = match own.get(&admin).await {
        Ok(invitation) => {
            let outcome = join(dir, &invitation, plan).await;
            own.last.take_if(|_| outcome.as_ref().is_err_and(|error| error.is::<NotAdmitted>()));
            return outcome.map(drop);
        }
        Err(error) => error,
    };
    let profile = admin.profile();
    if let Some(Founding { cluster, authority }) = founding
        && let Some([first, others @ ..]) = profile.urls.get(..cluster.copies.count())
        && first.eq_ignore_ascii_case(&plan.member.admin_url)
        && join_all(others.iter().map(|url| is_waiting(url, key_of(profile))))
            .await
            .into_iter()
            .all(|waits| waits)
    {
        let identity = cluster.identity(&plan.member.url)?;
        let origin = Origin {
            identity,
            copies: cluster.copies,
            authority,
            format: state::Format::LATEST,
            token: profile.token.clone(),
            others: others.to_vec(),
        };
        found_anew(dir, plan, origin).await?;
        tracing::info!("founded the cluster, since no founder had a node");
        return Ok(());
    }
    Err(error)
}

fn key_of(profile: &Profile) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, profile.token.expose())
}

/// What the node at `admin_url` answers to `nonce`. It names the node, since a stale name may lead to another.
fn word(key: &hmac::Key, nonce: &[u8], admin_url: &str) -> hmac::Tag {
    hmac::sign(key, &[QUESTION, nonce, admin_url.to_lowercase().as_bytes()].concat())
}

async fn say_waiting(listener: TcpListener, key: hmac::Key, admin_url: &str) -> Result<()> {
    loop {
        let (mut caller, _) = listener.accept().await?;
        let answer = async {
            let mut asked = [0; QUESTION.len() + 32];
            caller.read_exact(&mut asked).await.ok()?;
            caller.write_all(word(&key, asked.strip_prefix(QUESTION)?, admin_url).as_ref()).await.ok()
        };
        _ = timeout(ANSWER_WITHIN, answer).await;
    }
}

async fn is_waiting(admin_url: &str, key: hmac::Key) -> bool {
    let (nonce, mut answer) = (rand::random::<[u8; 32]>(), [0; 32]);
    let expected = word(&key, &nonce, admin_url);
    let ask = async {
        let url: http::Uri = admin_url.parse().ok()?;
        let mut node = TcpStream::connect(url.authority()?.as_str()).await.ok()?;
        node.write_all(&[QUESTION, &nonce].concat()).await.ok()?;
        node.read_exact(&mut answer).await.ok()
    };
    matches!(timeout(ANSWER_WITHIN, ask).await, Ok(Some(_))) && answer == expected.as_ref()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_named_node_of_this_cluster_can_say_that_it_waits() {
        let key = |token: &str| hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
        for (token, is_named, is_believed) in
            [("ours", true, true), ("theirs", true, false), ("ours", false, false)]
        {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("https://{}/", listener.local_addr().unwrap());
            tokio::select! {
                outcome = say_waiting(listener, key(token), if is_named { &url } else { "another" }) => panic!("{outcome:?}"),
                believed = is_waiting(&url, key("ours")) => assert_eq!(believed, is_believed),
            }
        }
    }
}
