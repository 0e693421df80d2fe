//! The file of a job's last snapshot, which starts with this party's shares of the result.
//!
//! A backup may have only this file, beside a later log. The shares need no keys of the job, and no compiler.

use bytes::Bytes;
use quorate_circuit::OutputFormat;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PlanDigest, encode_value};
use quorate_types::sealing::Sealed;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::ResultShares;

/// The first byte of such a file. The plan, the sealed shares and the snapshot follow.
const FORMAT_VERSION: u8 = 7;

/// The compiler version, the fields of [`ResultShares`], and its views.
type Plaintext = (u32, Digest, u32, OutputFormat, Vec<Bytes>);

/// Returns the file with `shares` and the stored form of their `snapshot`.
pub(crate) fn encode_final_snapshot(
    identity: &Identity,
    (plan, compiler_version): (PlanDigest, u32),
    shares: &ResultShares,
    snapshot: &[u8],
) -> Option<Bytes> {
    let views = shares
        .views
        .iter()
        .map(|view| Bytes::from_owner(view.clone()));
    let plaintext: Plaintext = (
        compiler_version,
        shares.snapshot,
        shares.layer_count,
        shares.format,
        views.collect(),
    );
    let plaintext = Zeroizing::new(encode_value(&plaintext));
    // The ephemeral key depends on the plaintext, so no rollback repeats it for other shares.
    let content = (
        *identity.to_secret_bytes(),
        Digest::from_bytes(&plaintext),
        plan,
    );
    let mut random =
        ChaCha20Rng::from_seed(Digest::from_value("quorate v6 final snapshot", &content).0);
    let keys = identity.get_public_keys();
    let sealed = Sealed::seal_plaintext(&keys, plan.0, &plaintext, &mut random).ok()?;
    let sealed = Bytes::from(encode_value(&sealed));
    let head = encode_value(&(FORMAT_VERSION, plan, sealed));
    Some([&head[..], snapshot].concat().into())
}

/// Returns the plan of the file that starts with `prefix`, if that is a last snapshot with shares.
pub fn find_final_plan(prefix: &[u8]) -> Option<PlanDigest> {
    postcard::from_bytes(prefix.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// Returns the sealed shares and the snapshot in `file`.
pub(crate) fn split_final_snapshot(file: &[u8]) -> Option<(&[u8], &[u8])> {
    let content = file.strip_prefix(&[FORMAT_VERSION])?;
    let ((_, sealed), snapshot): ((PlanDigest, _), _) = postcard::take_from_bytes(content).ok()?;
    Some((sealed, snapshot))
}

/// Returns the shares of `plan` in the snapshot `file` of the party with `identity`, and their compiler version.
pub fn open_final_shares(
    identity: &Identity,
    plan: PlanDigest,
    file: &[u8],
) -> Option<(ResultShares, u32)> {
    let sealed: Sealed = postcard::from_bytes(split_final_snapshot(file)?.0).ok()?;
    let plaintext = sealed.open_ciphertext(identity, plan.0).ok()?;
    let (compiler_version, snapshot, layer_count, format, views): Plaintext =
        postcard::from_bytes(&plaintext).ok()?;
    let shares = ResultShares {
        snapshot,
        layer_count,
        format,
        views: views.iter().map(|view| view.to_vec().into()).collect(),
    };
    Some((shares, compiler_version))
}
