//! A cluster's credentials, which are a folder:
//!
//! ```text
//! cluster.key      the secret: the authority's key and its certificate. Nodes need this file and no other
//! operator.token   the first user's token
//! ca.pem           the certificate alone, for curl, Prometheus and browsers
//! ```
//!
//! Each node signs a certificate for itself when it starts. So all machines get the same file, before anybody knows
//! their names, and nothing expires or has to be renewed.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use rcgen::{DistinguishedName, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

use super::tls::{Fingerprint, Identity, fingerprint};
use super::token::Token;
use crate::disk::replace_file;

const KEY_FILE: &str = "cluster.key";
const CERTIFICATE_FILE: &str = "ca.pem";
const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE-----";

/// A handshake with P-384, the library's default, costs over ten times as much. Browsers refuse Ed25519.
const ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// The secret that makes a process a node of its cluster.
pub struct Credentials {
    authority: Issuer<'static, KeyPair>,
    certificate_pem: String,
    cluster: Fingerprint,
    sealer: Sealer,
}

/// The part of that secret which makes seals.
#[derive(Clone)]
pub(crate) struct Sealer([u8; 32]);

impl Sealer {
    pub fn seal(&self, purpose: &str, content: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.0).update(purpose.as_bytes()).update(&[0]).update(content).finalize()
    }
}

impl Credentials {
    /// The folder's name within that of `seamline cluster up`.
    pub const FOLDER: &str = "credentials";

    /// The file with the first operator's token.
    pub const TOKEN_FILE: &str = "operator.token";

    /// The name that every node's certificate has, beside its own.
    pub const NODE_NAME: &str = "node.seamline";

    /// A new cluster's.
    pub fn generate() -> Credentials {
        let key = KeyPair::generate_for(ALGORITHM).expect("the system has random numbers");
        let certificate = authority_params().self_signed(&key).expect("the parameters are valid");
        Credentials::parse(&(key.serialize_pem() + &certificate.pem())).expect("it has just been written")
    }

    /// Makes the folder, whole or not at all, unless it has credentials already.
    pub fn create(folder: &Path) -> io::Result<()> {
        let (folder, new) = (std::path::absolute(folder)?, Credentials::generate());
        let parent = folder.parent().ok_or(io::ErrorKind::InvalidInput)?;
        let exists = || folder.join(KEY_FILE).exists();
        if exists() {
            return Ok(());
        }
        fs::create_dir_all(parent)?;
        let draft = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(parent)?;
        replace_file(&draft.path().join(KEY_FILE), new.authority.key().serialize_pem() + &new.certificate_pem)?;
        replace_file(&draft.path().join(Credentials::TOKEN_FILE), new.operator_token().reveal() + "\n")?;
        replace_file(&draft.path().join(CERTIFICATE_FILE), &new.certificate_pem)?;
        // Of several machines that do this at once on a shared disk, one wins.
        fs::rename(draft.path(), &folder).or_else(|error| if exists() { Ok(()) } else { Err(error) })?;
        fs::File::open(parent)?.sync_all()
    }

    /// From their folder, or from its `cluster.key`.
    pub fn read(path: &Path) -> Result<Credentials, String> {
        let file = if path.is_dir() { path.join(KEY_FILE) } else { path.into() };
        let text = fs::read_to_string(&file).map_err(|why| why.to_string());
        let parsed = text.and_then(|text| Credentials::parse(&text).ok_or("it is not a cluster's key".into()));
        parsed.map_err(|why| format!("{}: {why}; make one with `seamline credentials FOLDER`", file.display()))
    }

    fn parse(text: &str) -> Option<Credentials> {
        let key = KeyPair::try_from(&PrivatePkcs8KeyDer::from_pem_slice(text.as_bytes()).ok()?).ok()?;
        let certificate_pem = text[text.find(CERTIFICATE_START)?..].trim_end().to_owned() + "\n";
        Some(Credentials {
            cluster: fingerprint(&CertificateDer::from_pem_slice(certificate_pem.as_bytes()).ok()?),
            sealer: Sealer(blake3::derive_key("Seamline 2027 seals", key.serialized_der())),
            authority: Issuer::new(authority_params(), key),
            certificate_pem,
        })
    }

    /// A new key and certificate for a node that others call by these names or IP addresses.
    pub fn identity(&self, hosts: &[&str]) -> Result<Identity, String> {
        let issue = || -> Result<Identity, Box<dyn std::error::Error>> {
            let names = [Credentials::NODE_NAME, "localhost", "127.0.0.1"].iter().chain(hosts);
            let mut params = CertificateParams::new(names.map(|name| name.to_string()).collect::<Vec<_>>())?;
            params.distinguished_name = named("Seamline node");
            params.is_ca = IsCa::ExplicitNoCa;
            params.use_authority_key_identifier_extension = true;
            params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
            let key = KeyPair::generate_for(ALGORITHM)?;
            let certificate = params.signed_by(&key, &self.authority)?;
            Identity::new(
                key.serialize_pem() + &certificate.pem() + &self.certificate_pem,
                self.certificate_pem.clone(),
                self.seal("greeting", &[]).to_hex().as_bytes()[..32].into(),
            )
        };
        issue().map_err(|why| format!("no certificate can be made for {}: {why}", hosts.join(" and ")))
    }

    /// Proves that a node wrote `content`, for this purpose and no other.
    pub(super) fn seal(&self, purpose: &str, content: &[u8]) -> blake3::Hash {
        self.sealer.seal(purpose, content)
    }

    pub(crate) fn sealer(&self) -> Sealer {
        self.sealer.clone()
    }

    /// The token for an occasion, and always the same for that one.
    pub(super) fn token(&self, occasion: &str) -> Token {
        self.sealed_token(half(self.seal("secret", occasion.as_bytes())))
    }

    /// It follows from the key, so the operator gets in when there is no etcd to say who the users are.
    pub(crate) fn operator_token(&self) -> Token {
        self.token("")
    }

    /// Whether a node of this cluster made the token. Hashes are compared in constant time.
    pub(super) fn has_made(&self, token: &Token) -> bool {
        blake3::hash(self.sealed_token(token.secret).reveal().as_bytes()) == blake3::hash(token.reveal().as_bytes())
    }

    fn sealed_token(&self, secret: [u8; 16]) -> Token {
        Token { cluster: self.cluster, secret, seal: half(self.seal("token", &secret)) }
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = named("Seamline cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn named(name: &str) -> DistinguishedName {
    let mut full = DistinguishedName::new();
    full.push(DnType::OrganizationName, name);
    full
}

fn half(hash: blake3::Hash) -> [u8; 16] {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
