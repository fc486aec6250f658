//! Reads a storage URL and the provider's variables, and builds `object_store`'s clients from them.

use std::str::FromStr;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;
use object_store::{Certificate, ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use tidemark_env::Env;
use tidemark_input::{read_text, variable, variable_names};
use url::Url;

use super::aws_profile;
use super::credential_refresh::Refreshing;
use super::http::Http;
use crate::constants::CLIENT_TIMEOUT;

pub(super) type AnyError = Box<dyn std::error::Error>;

/// Makes a store that keeps this many idle connections. All that it makes share their credentials.
type Connector = Box<dyn Fn(String) -> object_store::Result<Box<dyn ObjectStore>>>;

const POOL: ClientConfigKey = ClientConfigKey::PoolMaxIdlePerHost;
const TIMEOUT: ClientConfigKey = ClientConfigKey::Timeout;

/// The protocol that a bucket speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Provider {
    S3,
    Gcs,
    Azure,
}

impl Provider {
    /// For errors: where its credentials come from.
    pub fn login_variables(self) -> &'static str {
        match self {
            Self::S3 => {
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_PROFILE, or the machine's role"
            }
            Self::Gcs => "GOOGLE_APPLICATION_CREDENTIALS, or the machine's service account",
            Self::Azure => {
                "AZURE_STORAGE_ACCOUNT_NAME and AZURE_STORAGE_ACCOUNT_KEY, or the machine's identity"
            }
        }
    }
}

/// What a storage URL names.
pub(super) struct Location {
    pub provider: Provider,
    pub prefix: Path,
    /// The provider's own URL of the bucket, or that of another S3 server.
    url: Url,
    /// On another S3 server.
    bucket: Option<String>,
}

impl Location {
    pub fn parse(url: &str) -> Result<Self, AnyError> {
        let url = Url::parse(url).map_err(|error| format!("{error}; try s3://bucket/prefix"))?;
        if url.password().is_some() {
            return Err("it may hold no user or password, since errors quote it".into());
        }
        let (provider, bucket, prefix) = match url.scheme() {
            "s3" => (Provider::S3, None, url.path()),
            "gs" => (Provider::Gcs, None, url.path()),
            "az" => (Provider::Azure, None, url.path()),
            "http" | "https" => {
                let path = url.path().trim_start_matches('/');
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                if bucket.is_empty() {
                    return Err("it names no bucket; try http://host:port/bucket".into());
                }
                (Provider::S3, Some(bucket.to_owned()), prefix)
            }
            other => {
                return Err(format!("{other}:// is not one of s3, gs, az, http and https").into());
            }
        };
        if bucket.is_none() && url.port().is_some() {
            return Err(
                "a bucket has no port; for another S3 server, try http://host:port/bucket".into()
            );
        }
        Ok(Self { provider, prefix: Path::from_url_path(prefix)?, url, bucket })
    }

    /// `object_store` chooses the source of credentials as it builds a store, so one is built first for
    /// only that.
    pub fn connector(&self, http: &Http, io: &Env) -> Result<Connector, AnyError> {
        match self.provider {
            Provider::S3 => self.s3(http.clone(), io),
            Provider::Gcs => self.gcs(http.clone(), io),
            Provider::Azure => self.azure(http.clone(), io),
        }
    }

    fn s3(&self, http: Http, io: &Env) -> Result<Connector, AnyError> {
        use AmazonS3ConfigKey::{AccessKeyId, Client, Endpoint, S3Endpoint};
        let builder = s3_from_variables()?;
        let (builder, profile_keys) = match &self.bucket {
            None => aws_profile::apply(builder.with_url(self.url.as_str()), io)?,
            Some(bucket) => {
                let endpoint = &self.url[..url::Position::BeforePath];
                let builder = builder.with_config(S3Endpoint, endpoint).with_bucket_name(bucket);
                // The default profile's keys are AWS's, and not for whatever server this is.
                let (builder, keys) = match variable("AWS_PROFILE") {
                    Some(_) => aws_profile::apply(builder, io)?,
                    None => (builder, None),
                };
                let anonymous = keys.is_none() && builder.get_config_value(&AccessKeyId).is_none();
                (builder.with_skip_signature(anonymous), keys)
            }
        };
        let endpoint = [S3Endpoint, Endpoint].iter().find_map(|key| builder.get_config_value(key));
        let builder = builder.with_allow_http(is_plain(endpoint)?);
        let keys = match profile_keys {
            Some(keys) => keys,
            None => Refreshing::around(io, self.provider, builder.clone().build()?.credentials()),
        };
        let builder = builder.with_config(Client(TIMEOUT), CLIENT_TIMEOUT);
        let builder = builder.with_credentials(keys).with_http_connector(http);
        Ok(Box::new(move |idle| {
            Ok(Box::new(builder.clone().with_config(Client(POOL), idle).build()?))
        }))
    }

    fn gcs(&self, http: Http, io: &Env) -> Result<Connector, AnyError> {
        use GoogleConfigKey::Client;
        let mut builder =
            GoogleCloudStorageBuilder::new().with_retry(once()).with_url(self.url.as_str());
        if let Some(path) = variable("SERVICE_ACCOUNT") {
            builder = builder.with_service_account_path(path);
        }
        for (key, value) in settings("GOOGLE_") {
            builder = builder.with_config(key, value);
        }
        let keys = Refreshing::around(io, self.provider, builder.clone().build()?.credentials());
        let builder = builder.with_config(Client(TIMEOUT), CLIENT_TIMEOUT);
        let builder = builder.with_credentials(keys).with_http_connector(http);
        Ok(Box::new(move |idle| {
            Ok(Box::new(builder.clone().with_config(Client(POOL), idle).build()?))
        }))
    }

    fn azure(&self, http: Http, io: &Env) -> Result<Connector, AnyError> {
        use AzureConfigKey::{Client, Endpoint};
        let mut builder =
            MicrosoftAzureBuilder::new().with_retry(once()).with_url(self.url.as_str());
        for (key, value) in settings("AZURE_") {
            builder = builder.with_config(key, value);
        }
        if let Some(endpoint) = variable("IDENTITY_ENDPOINT") {
            builder = builder.with_msi_endpoint(endpoint);
        }
        if is_plain(builder.get_config_value(&Endpoint))? {
            builder = builder.with_allow_http(true);
        }
        let keys = Refreshing::around(io, self.provider, builder.clone().build()?.credentials());
        let builder = builder.with_config(Client(TIMEOUT), CLIENT_TIMEOUT);
        let builder = builder.with_credentials(keys).with_http_connector(http);
        Ok(Box::new(move |idle| {
            Ok(Box::new(builder.clone().with_config(Client(POOL), idle).build()?))
        }))
    }
}

fn s3_from_variables() -> Result<AmazonS3Builder, AnyError> {
    const KIND: &str = "AWS_SERVER_SIDE_ENCRYPTION";
    for (key, kind) in [("AWS_SSE_KMS_KEY_ID", "aws:kms"), ("AWS_SSE_CUSTOMER_KEY_BASE64", "sse-c")]
    {
        if variable(key).is_some() && !variable(KIND).is_some_and(|it| it.starts_with(kind)) {
            return Err(format!("{key} would be ignored, since {KIND} is not {kind}").into());
        }
    }
    let authorities = variable("AWS_CA_BUNDLE").map(|path| {
        authorities(&path).map_err(|why| format!("cannot use AWS_CA_BUNDLE, {path}: {why}"))
    });
    let authorities = authorities.transpose()?.into_iter().flatten();
    let options = authorities.fold(ClientOptions::new(), ClientOptions::with_root_certificate);
    let builder = AmazonS3Builder::new().with_client_options(options).with_retry(once());
    let builder =
        settings("AWS_").fold(builder, |builder, (key, value)| builder.with_config(key, value));
    // Every object carries checksums of our own, so hashing each body again to sign it buys little.
    Ok(builder.with_unsigned_payload(true))
}

fn authorities(path: &str) -> Result<Vec<Certificate>, AnyError> {
    let pem = read_text(path.as_ref())?;
    let found = Certificate::from_pem_bundle(pem.as_bytes())?;
    if found.is_empty() { Err("it holds no certificate in PEM".into()) } else { Ok(found) }
}

/// `Storage` retries, on the clock that it was given.
fn once() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

/// Whether the operator has named an endpoint without TLS.
fn is_plain(endpoint: Option<String>) -> Result<bool, AnyError> {
    let Some(endpoint) = endpoint else { return Ok(false) };
    match Url::parse(&endpoint).as_ref().map(Url::scheme) {
        Ok(scheme @ ("http" | "https")) => Ok(scheme == "http"),
        _ => Err("the endpoint in its variables must be a URL, such as https://host:port".into()),
    }
}

/// The [variables](variable) with this prefix that `object_store` knows.
fn settings<Key: FromStr>(prefix: &str) -> impl Iterator<Item = (Key, String)> {
    let names = variable_names().filter(move |name| name.starts_with(prefix));
    names.filter_map(|name| Some((name.to_ascii_lowercase().parse().ok()?, variable(&name)?)))
}
