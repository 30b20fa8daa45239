//! Follows a bucket of S3 to the region that the store names for it, as AWS's own tools do.

use std::sync::{Mutex, OnceLock};

use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpResponse};
use reqwest::header::AUTHORIZATION;

/// What one client knows of its bucket's region.
#[derive(Debug, Default)]
pub struct Region {
    /// The region that the client was set up for, and its keys. Only a client for S3 has them.
    pub configured: OnceLock<(String, AwsCredentialProvider)>,
    /// The one that the store has named instead.
    actual: Mutex<Option<String>>,
}

/// A region's name becomes part of a host's.
pub fn is_region(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl Region {
    /// Says whether an answer refuses a request for the region that it was `sent_to`, and names another.
    pub fn learn_from(&self, answer: &HttpResponse, in_body: Option<&str>, sent_to: Option<&str>) -> bool {
        let Some((configured, _)) = self.configured.get() else { return false };
        let in_header = answer.headers().get("x-amz-bucket-region").and_then(|name| name.to_str().ok());
        let is_news = |name: &&str| is_region(name) && !name.contains('.') && *name != sent_to.unwrap_or(configured);
        let named = in_header.or(in_body).filter(is_news).filter(|_| matches!(answer.status().as_u16(), 301 | 400));
        named.map(|name| *self.actual.lock().unwrap() = Some(name.into())).is_some()
    }

    /// Addresses and signs a request for the region that the store has named, if it has. Gives that region.
    pub async fn redirect(&self, request: &mut HttpRequest) -> object_store::Result<Option<String>> {
        let actual = self.actual.lock().unwrap().clone();
        let Some(((configured, _), actual)) = self.configured.get().zip(actual) else { return Ok(None) };
        if let Some(uri) = in_region(request.uri(), configured, &actual) {
            *request.uri_mut() = uri;
        }
        self.sign_again(request).await?;
        Ok(Some(actual))
    }

    /// Signs a request to S3 that has been changed, for the bucket's region as far as that is known.
    pub async fn sign_again(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let Some((configured, keys)) = self.configured.get() else { return Ok(()) };
        let region = self.actual.lock().unwrap().clone().unwrap_or_else(|| configured.clone());
        if request.headers_mut().remove(AUTHORIZATION).is_some() {
            let digest = request.headers().get("x-amz-content-sha256").and_then(|digest| hex::decode(digest).ok());
            let keys = keys.get_credential().await?;
            let signer = AwsAuthorizer::new(&keys, "s3", &region).with_sign_payload(digest.is_some());
            signer.try_authorize(request, digest.as_deref())?;
        }
        Ok(())
    }
}

/// Only Amazon's own hosts have the region in their names.
fn in_region(uri: &http::Uri, old: &str, new: &str) -> Option<http::Uri> {
    let start = uri.authority()?.as_str().strip_suffix(&format!(".{old}.amazonaws.com"))?;
    format!("{}://{start}.{new}.amazonaws.com{}", uri.scheme()?, uri.path_and_query()?).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_region_in_a_host_of_amazons_is_replaced() {
        let moved = |uri: &str| in_region(&uri.parse().unwrap(), "us-east-1", "eu-west-1").map(|uri| uri.to_string());
        let own = moved("https://us-east-1.s3.us-east-1.amazonaws.com/us-east-1?list-type=2");
        assert_eq!(own.unwrap(), "https://us-east-1.s3.eu-west-1.amazonaws.com/us-east-1?list-type=2");
        assert_eq!(moved("https://store.example/a.us-east-1.amazonaws.com"), None);
    }
}
