//! The settings for Azure's blobs.

use std::collections::BTreeMap;

use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};

use crate::environment::{is_on, variable};

/// Takes the variables of `object_store`, the connection string of Azure's own tools, and what GDAL adds.
pub fn builder(container: &str) -> MicrosoftAzureBuilder {
    let mut builder = MicrosoftAzureBuilder::from_env().with_container_name(container).with_allow_http(true);
    if let Some(account) = variable("AZURE_STORAGE_ACCOUNT") {
        builder = builder.with_account(account);
    }
    let connection = variable("AZURE_STORAGE_CONNECTION_STRING").unwrap_or_default();
    let builder = with_connection_string(builder, &connection);
    // Off by default, and for public containers, like AWS_NO_SIGN_REQUEST above. No journal entry covers it.
    if is_on("AZURE_NO_SIGN_REQUEST") == Some(true) { builder.with_skip_signature(true) } else { builder }
}

fn with_connection_string(mut builder: MicrosoftAzureBuilder, connection: &str) -> MicrosoftAzureBuilder {
    let parts = connection.split(';').filter_map(|part| part.split_once('='));
    let parts: BTreeMap<_, _> = parts.map(|(name, value)| (name.trim().to_ascii_lowercase(), value.trim())).collect();
    if let (Some(account), Some(suffix)) = (parts.get("accountname"), parts.get("endpointsuffix")) {
        let scheme = parts.get("defaultendpointsprotocol").unwrap_or(&"https");
        builder = builder.with_endpoint(format!("{scheme}://{account}.blob.{suffix}"));
    }
    if builder.get_config_value(&AzureConfigKey::AccountName).is_none()
        && let Some(account) = parts.get("blobendpoint").and_then(|endpoint| account_at(endpoint))
    {
        builder = builder.with_account(account);
    }
    for (name, value) in parts {
        builder = match &*name {
            "accountname" => builder.with_account(value),
            "accountkey" => builder.with_access_key(value),
            "blobendpoint" => builder.with_endpoint(value.into()),
            "usedevelopmentstorage" => builder.with_config(AzureConfigKey::UseEmulator, value),
            "sharedaccesssignature" => builder.with_config(AzureConfigKey::SasKey, value),
            _ => builder,
        };
    }
    builder
}

/// An emulator has the account in its path, and Azure itself in its host.
fn account_at(endpoint: &str) -> Option<String> {
    let url = url::Url::parse(endpoint).ok()?;
    url.path_segments()?.find(|it| !it.is_empty()).or(url.host_str()?.split('.').next()).map(String::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_string_names_its_own_cloud() {
        let endpoint = |text| {
            with_connection_string(MicrosoftAzureBuilder::new(), text).get_config_value(&AzureConfigKey::Endpoint)
        };
        assert_eq!(
            endpoint("EndpointSuffix=cloud.example;AccountName=maps").unwrap(),
            "https://maps.blob.cloud.example"
        );
        let both = "BlobEndpoint=https://own.example; accountname=maps; EndpointSuffix=cloud.example";
        assert_eq!(endpoint(both).unwrap(), "https://own.example");
        assert_eq!(endpoint("AccountName=maps;AccountKey=a2V5=="), None);
    }

    #[test]
    fn a_connection_string_with_a_signature_needs_no_account_name() {
        for endpoint in ["https://maps.blob.cloud.example/", "http://127.0.0.1:10000/maps"] {
            let text = format!("BlobEndpoint={endpoint};SharedAccessSignature=sv=2022-11-02&sig=abc");
            let builder = with_connection_string(MicrosoftAzureBuilder::new(), &text);
            assert_eq!(builder.get_config_value(&AzureConfigKey::AccountName).unwrap(), "maps");
        }
    }
}
