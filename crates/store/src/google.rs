//! The settings for Google's store, and the accounts of [another provider](https://google.aip.dev/auth/4117) in it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use object_store::gcp::GoogleConfigKey::{ServiceAccount, ServiceAccountKey};
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder};
use object_store::{CredentialProvider, StaticCredentialProvider};
use reqwest::RequestBuilder;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use crate::environment::{check_endpoint, is_on, variable};
use crate::wire::Wire;

const SCOPE: &str = "https://www.googleapis.com/auth/cloud-platform";

/// How long a service account's token lasts, unless it is asked for another time.
const USUAL_SECONDS: u64 = 3600;

/// Takes the variables of Google's own libraries, and GDAL's for a public bucket.
pub fn builder(bucket: &str, wire: Wire) -> io::Result<GoogleCloudStorageBuilder> {
    let mut builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
    let emulator = variable("STORAGE_EMULATOR_HOST");
    if let Some(host) = &emulator {
        // Google's own libraries take HOST:PORT for plain HTTP.
        let url = if host.contains("://") { host.clone() } else { format!("http://{host}") };
        check_endpoint(Some(url.clone()), "STORAGE_EMULATOR_HOST")?;
        builder = builder.with_base_url(&url);
    }
    // Off by default, and for public buckets, like AWS_NO_SIGN_REQUEST above. No journal entry covers it.
    if emulator.is_some() || is_on("GS_NO_SIGN_REQUEST") == Some(true) {
        // Some writes are signed all the same, and would ask the machine's metadata service for a token.
        let no_token = StaticCredentialProvider::new(GcpCredential { bearer: String::new() });
        builder = builder.with_skip_signature(true).with_credentials(Arc::new(no_token));
    } else if [ServiceAccount, ServiceAccountKey].iter().all(|key| builder.get_config_value(key).is_none())
        && let Some(account) = ExternalAccount::find()?
    {
        builder = builder.with_credentials(Arc::new(Federation { account, wire, token: Mutex::default() }));
    }
    Ok(builder)
}

/// The file of the application's default credentials.
pub fn default_credentials() -> Option<PathBuf> {
    let usual = || Some(std::env::home_dir()?.join(".config/gcloud/application_default_credentials.json"));
    variable("GOOGLE_APPLICATION_CREDENTIALS").map(PathBuf::from).or_else(usual)
}

#[derive(Debug, Deserialize)]
struct ExternalAccount {
    audience: String,
    subject_token_type: String,
    token_url: String,
    service_account_impersonation_url: Option<String>,
    workforce_pool_user_project: Option<String>,
    credential_source: Source,
}

/// Where the other provider's token is.
#[derive(Debug, Deserialize)]
#[serde(untagged, expecting = "its token comes neither from a file nor from a plain URL")]
#[serde(deny_unknown_fields)]
enum Source {
    File {
        file: PathBuf,
        #[serde(default)]
        format: Value,
    },
    Url {
        url: String,
        #[serde(default)]
        headers: BTreeMap<String, String>,
        #[serde(default)]
        format: Value,
    },
}

impl ExternalAccount {
    /// Any other kind of credentials is left to `object_store`.
    fn find() -> io::Result<Option<ExternalAccount>> {
        let found = default_credentials().and_then(|path| serde_json::from_slice::<Value>(&fs::read(path).ok()?).ok());
        let external = found.filter(|found| found["type"] == "external_account");
        external.map(serde_json::from_value).transpose().map_err(|why| {
            let fix = "put a service account's key in GOOGLE_APPLICATION_CREDENTIALS";
            io::Error::other(format!("Google's external account cannot be used: {why}; {fix}"))
        })
    }
}

/// Exchanges the other provider's token for one of Google's.
#[derive(Debug)]
struct Federation {
    account: ExternalAccount,
    wire: Wire,
    token: Mutex<Option<Token>>,
}

#[derive(Debug)]
struct Token {
    credential: Arc<GcpCredential>,
    asked: Instant,
    life: Duration,
}

impl Federation {
    async fn exchange(&self) -> io::Result<Token> {
        let (account, http, asked) = (&self.account, &self.wire.client, Instant::now());
        let (text, format) = match &account.credential_source {
            Source::File { file, format } => (fs::read_to_string(file)?, format),
            Source::Url { url, headers, format } => {
                let request = headers.iter().fold(http.get(url), |request, (name, value)| request.header(name, value));
                (self.ask(request).await?, format)
            }
        };
        let subject = match format["subject_token_field_name"].as_str() {
            Some(name) => field(&serde_json::from_str(&text)?, name)?,
            None => text,
        };
        let project = account.workforce_pool_user_project.as_ref();
        let form = url::form_urlencoded::Serializer::new(String::new())
            .append_pair("grant_type", "urn:ietf:params:oauth:grant-type:token-exchange")
            .append_pair("requested_token_type", "urn:ietf:params:oauth:token-type:access_token")
            .append_pair("audience", &account.audience)
            .append_pair("scope", SCOPE)
            .append_pair("subject_token_type", &account.subject_token_type)
            .append_pair("subject_token", subject.trim())
            .extend_pairs(project.map(|project| ("options", json!({"userProject": project}).to_string())))
            .finish();
        let request = http.post(&account.token_url).header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let granted: Value = serde_json::from_str(&self.ask(request.body(form)).await?)?;
        let mut bearer = field(&granted, "access_token")?;
        if let Some(url) = &account.service_account_impersonation_url {
            let answer = self.ask(http.post(url).bearer_auth(bearer).json(&json!({"scope": [SCOPE]}))).await?;
            bearer = field(&serde_json::from_str(&answer)?, "accessToken")?;
        }
        let life = Duration::from_secs(granted["expires_in"].as_u64().unwrap_or(USUAL_SECONDS).min(USUAL_SECONDS));
        Ok(Token { credential: Arc::new(GcpCredential { bearer }), asked, life })
    }

    async fn ask(&self, request: RequestBuilder) -> io::Result<String> {
        let answer = async { request.timeout(self.wire.silence).send().await?.error_for_status()?.text().await };
        answer.await.map_err(io::Error::other)
    }
}

fn field(answer: &Value, name: &str) -> io::Result<String> {
    answer[name].as_str().map(str::to_owned).ok_or_else(|| io::Error::other(format!("a token lacks its {name}")))
}

#[async_trait::async_trait]
impl CredentialProvider for Federation {
    type Credential = GcpCredential;

    /// A token is renewed from the middle of its life on, so that a short outage fails no request.
    async fn get_credential(&self) -> object_store::Result<Arc<GcpCredential>> {
        let mut kept = self.token.lock().await;
        let younger_than = |token: &Option<Token>, share: f64| {
            token.as_ref().filter(|it| it.asked.elapsed() < it.life.mul_f64(share)).map(|it| it.credential.clone())
        };
        if let Some(credential) = younger_than(&kept, 0.5) {
            return Ok(credential);
        }
        match self.exchange().await {
            Ok(token) => Ok(kept.insert(token).credential.clone()),
            Err(why) => {
                younger_than(&kept, 1.0).ok_or(object_store::Error::Generic { store: "GCS", source: why.into() })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    /// Answers one request, and gives its text.
    fn answer(listener: &TcpListener, body: &str) -> String {
        let mut connection = BufReader::new(listener.accept().unwrap().0);
        let mut request = String::new();
        while connection.read_line(&mut request).unwrap() > 2 {}
        let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap();
        (&mut connection).take(length).read_to_string(&mut request).unwrap();
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", body.len());
        write!(connection.get_mut(), "{head}\r\n\r\n{body}").unwrap();
        request
    }

    #[tokio::test]
    async fn another_providers_token_is_exchanged_once() {
        let (listener, file) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::NamedTempFile::new().unwrap());
        fs::write(&file, "theirs\n").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let account = json!({
            "audience": "pool", "subject_token_type": "jwt", "token_url": url,
            "service_account_impersonation_url": url, "credential_source": {"file": file.path()},
        });
        let answers = [r#"{"access_token": "federated", "expires_in": 3600}"#, r#"{"accessToken": "ours"}"#];
        let server = std::thread::spawn(move || answers.map(|body| answer(&listener, body)));
        let account = serde_json::from_value(account).unwrap();
        let federation = Federation { account, wire: Wire::new(true).unwrap(), token: Mutex::default() };
        for _ in 0..2 {
            assert_eq!(federation.get_credential().await.unwrap().bearer, "ours");
        }
        let [exchange, impersonation] = server.join().unwrap();
        assert!(exchange.ends_with("subject_token=theirs") && impersonation.contains("Bearer federated"));
    }

    #[test]
    fn a_token_that_needs_a_program_or_a_signature_is_refused() {
        for source in [json!({"executable": {"command": "token"}}), json!({"environment_id": "aws1", "url": ""})] {
            assert!(serde_json::from_value::<Source>(source).is_err());
        }
    }
}
