//! Finds the version of the roster that has the organization's key. A read-only roster file lacks a rotated one.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_transport::DownloadLimiter;
use quorate_transport::membership::MemberFiles;
use quorate_types::roster::Roster;

use super::fetcher::{decode_links, fetch_answer};

/// Returns a verified chain from `known` on whose last version has a key of `files`, if the roster file or a party has one.
pub(crate) async fn find_own_chain(files: &MemberFiles, known: &Roster) -> Option<Roster> {
    let stored = &files.roster_file.roster;
    let base = match stored.find_version(known.get_fingerprint()) {
        Some(_) => stored,
        None => known,
    };
    if files.build_membership(base).is_ok() {
        return Some(base.clone());
    }
    let limiter = &DownloadLimiter::default();
    let new_identities = (files.identities.iter())
        .filter(|identity| !base.has_admitted_keys(&identity.get_public_keys()));
    let mut answers = FuturesUnordered::new();
    for identity in new_identities {
        let transport = files.build_transport(base, identity);
        for party in base.get_parties().iter() {
            answers.push(fetch_answer(transport.clone(), party, base, limiter));
        }
    }
    while let Some(answer) = answers.next().await {
        let chain = (answer.ok())
            .and_then(|answer| decode_links(base, &answer))
            .and_then(|links| base.extend_chain(links).ok());
        if let Some(chain) = chain.filter(|chain| files.build_membership(chain).is_ok()) {
            return Some(chain);
        }
    }
    None
}

/// Like [`find_own_chain`] from the roster file on. It blocks the caller only if that file lacks the key.
pub(crate) fn load_own_chain(files: &MemberFiles) -> Roster {
    let stored = &files.roster_file.roster;
    if files.build_membership(stored).is_ok() {
        return stored.clone();
    }
    let fetch_chain = || {
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build();
        let runtime = runtime.ok()?;
        let chain = runtime.block_on(find_own_chain(files, stored));
        // A name lookup that is still running must not delay the caller.
        runtime.shutdown_background();
        chain
    };
    // The caller's runtime may have no other thread.
    let chain = std::thread::scope(|scope| scope.spawn(fetch_chain).join());
    (chain.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        .unwrap_or_else(|| stored.clone())
}
