//! The settings for S3, and the keys of a profile in `~/.aws`, which are read again when the store refuses them.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use ini::{Ini, ParseOption};
use object_store::CredentialProvider;
use object_store::aws::AmazonS3ConfigKey::{Endpoint, Region, S3Endpoint};
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequest;
use reqwest::header::AUTHORIZATION;
use serde_json::Value;
use tokio::sync::Mutex;

use crate::environment::{check_endpoint, is_on, variable};
use crate::regions::is_region;

const TOKEN_HEADER: &str = "x-amz-security-token";

/// A profile with one of these settings has an identity that only AWS's own tools can take on.
const FOREIGN_IDENTITIES: [&str; 4] = ["role_arn", "sso_session", "sso_start_url", "login_session"];

/// Takes the variables of AWS's own tools, and the three that GDAL adds.
/// A profile fills in what those leave unsaid. If the keys are a profile's, they are given too.
pub fn builder(bucket: &str) -> io::Result<(AmazonS3Builder, Option<Arc<ProfileKeys>>)> {
    let source = Source { files: files(), chosen: variable("AWS_PROFILE").or_else(|| variable("AWS_DEFAULT_PROFILE")) };
    let profile = source.read()?;
    let mut builder = from_variables().with_bucket_name(bucket).with_allow_http(true);
    for (key, value) in [(Region, profile.get("region")), (Endpoint, profile.endpoint())] {
        if let (None, Some(value)) = (builder.get_config_value(&key), value) {
            builder = builder.with_config(key, value);
        }
    }
    if let Some(host) = variable("AWS_S3_ENDPOINT") {
        // Plain HTTP is off by default, since anybody on the way can read it. Choose it for a local store that has no
        // certificate. Its gain was not measured, and no journal entry covers it.
        let scheme = if is_on("AWS_HTTPS") == Some(false) { "http" } else { "https" };
        builder = builder.with_endpoint(if host.contains("://") { host } else { format!("{scheme}://{host}") });
    }
    match builder.get_config_value(&S3Endpoint) {
        None => check_endpoint(builder.get_config_value(&Endpoint), "AWS_ENDPOINT_URL or the profile's endpoint_url")?,
        own => check_endpoint(own, "AWS_ENDPOINT_URL_S3")?,
    }
    if !is_region(&region(&builder)) {
        return Err(io::Error::other("AWS_REGION or the profile's region is no region's name, such as eu-west-1"));
    }
    // Off by default, since a private bucket refuses unsigned requests. Turn it on to read a public one without
    // credentials. There is no gain to measure, and no journal entry covers it.
    if is_on("AWS_NO_SIGN_REQUEST") == Some(true) {
        return Ok((builder.with_skip_signature(true), None));
    }
    if variable("AWS_ACCESS_KEY_ID").is_some() || is_on("AWS_SKIP_SIGNATURE") == Some(true) {
        return Ok((builder, None));
    }
    if let Some(current) = profile.keys()? {
        let keys = Arc::new(ProfileKeys { source, current: Mutex::new((current.into(), Instant::now())) });
        return Ok((builder.with_credentials(keys.clone()), Some(keys)));
    }
    profile.check_that_it_leaves_the_identity_open()?;
    Ok((builder, None))
}

/// An empty variable is not set, as for AWS's own tools. A file of variables may have left a line's end in one.
fn from_variables() -> AmazonS3Builder {
    let mut builder = AmazonS3Builder::new();
    for (name, value) in std::env::vars_os() {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str().map(str::trim))
            && name.starts_with("AWS_")
            && !value.is_empty()
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            builder = builder.with_config(key, value);
        }
    }
    builder
}

/// The region for which a client signs its requests.
pub fn region(builder: &AmazonS3Builder) -> String {
    builder.get_config_value(&Region).unwrap_or("us-east-1".into())
}

/// The credentials and the configuration of AWS's own tools.
pub fn files() -> [Option<PathBuf>; 2] {
    [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")].map(|(variable_name, name)| {
        variable(variable_name).map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".aws").join(name)))
    })
}

/// Where a profile is. That stays as it was when the client was made, whatever becomes of the environment.
#[derive(Clone, Debug)]
struct Source {
    files: [Option<PathBuf>; 2],
    chosen: Option<String>,
}

impl Source {
    fn read(&self) -> io::Result<Profile> {
        let mut files = Vec::new();
        for path in self.files.iter().flatten() {
            match Ini::load_from_file_opt(
                path,
                ParseOption { enabled_escape: false, enabled_quote: false, ..Default::default() },
            ) {
                Ok(file) => files.push(file),
                // A service's home is often closed to it.
                Err(ini::Error::Io(why)) if why.kind() != ErrorKind::InvalidData => {}
                Err(why) => return Err(io::Error::other(format!("{}: {why}", path.display()))),
            }
        }
        Ok(Profile { name: self.chosen.clone().unwrap_or("default".into()), files })
    }
}

struct Profile {
    name: String,
    files: Vec<Ini>,
}

impl Profile {
    fn sections(&self) -> impl Iterator<Item = &ini::Properties> {
        let names = || [self.name.clone(), format!("profile {}", self.name)];
        self.files.iter().flat_map(move |file| names().into_iter().filter_map(|name| file.section(Some(name))))
    }

    fn get(&self, key: &str) -> Option<&str> {
        self.sections().find_map(|section| section.get(key))
    }

    /// A section of services has a line `s3 =`, and under it the settings for S3, up to the next such line.
    fn endpoint(&self) -> Option<&str> {
        let for_s3 = self.get("services").and_then(|name| {
            let services = self.files.iter().find_map(|file| file.section(Some(format!("services {name}"))))?;
            let lines = services.iter().skip_while(|(key, _)| *key != "s3").skip(1);
            lines.take_while(|(_, value)| !value.is_empty()).find(|(key, _)| key.trim() == "endpoint_url")
        });
        for_s3.map(|(_, url)| url).or_else(|| self.get("endpoint_url"))
    }

    fn keys(&self) -> io::Result<Option<AwsCredential>> {
        let names = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];
        let written = credential(names.map(|name| self.get(name)));
        let (None, Some(command)) = (&written, self.get("credential_process")) else { return Ok(written) };
        let output = Command::new("/bin/sh").args(["-c", command]).stderr(Stdio::inherit()).output()?;
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let given = credential(["AccessKeyId", "SecretAccessKey", "SessionToken"].map(|name| answer[name].as_str()));
        let failure = || io::Error::other(format!("the credential_process of the profile {} gave no keys", self.name));
        given.filter(|_| output.status.success()).map(Some).ok_or_else(failure)
    }

    /// Without keys the machine's own role is used, which must not stand in for somebody whom the user has named.
    fn check_that_it_leaves_the_identity_open(&self) -> io::Result<()> {
        let name = &self.name;
        if name != "default" && self.sections().next().is_none() {
            return Err(io::Error::other(format!(
                "AWS's files have no profile {name}; correct AWS_PROFILE, or unset it"
            )));
        }
        let is_overruled = name == "default" && variable("AWS_WEB_IDENTITY_TOKEN_FILE").is_some();
        match FOREIGN_IDENTITIES.iter().find(|key| self.get(key).is_some()) {
            Some(key) if !is_overruled => Err(io::Error::other(format!(
                "the AWS profile {name} has {key}, which only AWS's own tools can follow; set AWS_PROFILE to a new \
                 profile with the line `credential_process = aws configure export-credentials --profile {name}`"
            ))),
            _ => Ok(()),
        }
    }
}

fn credential([key_id, secret_key, token]: [Option<&str>; 3]) -> Option<AwsCredential> {
    Some(AwsCredential { key_id: key_id?.into(), secret_key: secret_key?.into(), token: token.map(str::to_owned) })
}

#[derive(Debug)]
pub struct ProfileKeys {
    source: Source,
    /// The keys, and when they were read.
    current: Mutex<(Arc<AwsCredential>, Instant)>,
}

impl ProfileKeys {
    /// Signs a refused request anew, if the profile has other keys by now. Requests that are refused together share a reading.
    pub async fn renew(&self, request: &mut HttpRequest) -> Option<()> {
        let refused = Instant::now();
        let mut current = self.current.lock().await;
        if current.1 < refused {
            let source = self.source.clone();
            let keys = tokio::task::spawn_blocking(move || source.read().ok()?.keys().ok()?).await.ok()?;
            *current = (keys.map_or_else(|| current.0.clone(), Arc::new), Instant::now());
        }
        let keys = &current.0;
        let header = |name: &str| Some(request.headers().get(name)?.to_str().ok()?.to_owned());
        let authorization = header(AUTHORIZATION.as_str())?;
        let mut scope = authorization.split_once("Credential=")?.1.split('/');
        let (key_id, region) = (scope.next()?, scope.nth(1)?);
        if key_id == keys.key_id && header(TOKEN_HEADER) == keys.token {
            return None;
        }
        let digest = hex::decode(header("x-amz-content-sha256")?).ok();
        request.headers_mut().remove(AUTHORIZATION);
        request.headers_mut().remove(TOKEN_HEADER);
        let signer = AwsAuthorizer::new(keys, "s3", region).with_sign_payload(digest.is_some());
        signer.try_authorize(request, digest.as_deref()).ok()
    }
}

#[async_trait::async_trait]
impl CredentialProvider for ProfileKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.current.lock().await.0.clone())
    }
}
