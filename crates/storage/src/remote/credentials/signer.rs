//! Replacing the credentials of a request that `object_store` has made.

use std::sync::Arc;

use async_trait::async_trait;
use http::{HeaderName, Uri, header::AUTHORIZATION};
use object_store::{
    ClientOptions, Result,
    aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider},
    azure::{AzureAuthorizer, AzureCredential, AzureCredentialProvider},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
    gcp::GcpCredentialProvider,
};

use super::{Settings, aws::RenewingProvider, azure_key::AccountKey};
use crate::remote::{
    Bucket, Service,
    conditional::failed,
    guard::{GuardedClient, Rules},
    variant,
};

/// The header in which a request to S3 states the SHA-256 of its body.
pub(crate) const BODY_HASH: HeaderName = HeaderName::from_static("x-amz-content-sha256");

/// One set of credentials. Each provider fetches and caches any tokens that they are exchanged for.
pub(crate) enum Signer {
    Unsigned,
    S3 {
        provider: AwsCredentialProvider,
    },
    Gcs {
        provider: GcpCredentialProvider,
    },
    Azure {
        provider: AzureCredentialProvider,
        account: String,
        account_key: Option<AccountKey>,
    },
    /// The [`GuardedClient`] adds a web server's credentials, by these rules.
    Web(Arc<Rules>),
}

impl Signer {
    /// `object_store` chooses among the kinds of credentials only when it builds a client, so this builds
    /// one and keeps its provider.
    pub(super) fn new(bucket: Bucket, confined: bool, settings: &Settings) -> Result<Self, String> {
        let rules = Arc::new(Rules::new(bucket.service, &settings.entries, confined)?);
        let (options, tokens) = (&settings.options, TokenClient(ClientOptions::new(), rules));
        let build = || {
            Ok(match bucket.service {
                Service::Web => Self::Web(tokens.1),
                _ if !settings.is_signed() => Self::Unsigned,
                Service::S3 => {
                    let provider = match RenewingProvider::of(&settings.aws, options, &tokens)? {
                        Some(provider) => provider,
                        None => bucket.s3_builder(options, tokens)?.build()?.credentials().clone(),
                    };
                    Self::S3 { provider }
                }
                Service::Gcs => {
                    let store = bucket.gcs_builder(options, tokens)?.build()?;
                    Self::Gcs { provider: store.credentials().clone() }
                }
                Service::Azure => {
                    let builder = bucket.azure_builder(options, tokens)?;
                    let (account, account_key) =
                        (AccountKey::account_of(&builder), AccountKey::of(&builder));
                    let provider = builder.build()?.credentials().clone();
                    Self::Azure { provider, account, account_key }
                }
            })
        };
        build().map_err(|error| settings.without_secrets(&error))
    }

    /// Replaces any credentials that `request` has by these.
    pub async fn sign(&self, request: &mut HttpRequest) -> Result<()> {
        match self {
            Self::Unsigned => {}
            Self::S3 { provider } => sign_for_s3(request, &*provider.get_credential().await?)?,
            Self::Gcs { provider } => {
                let token = &provider.get_credential().await?.bearer;
                if !token.is_empty() {
                    let value = format!("Bearer {token}").parse().map_err(failed)?;
                    request.headers_mut().insert(AUTHORIZATION, value);
                }
            }
            Self::Azure { provider, account, .. } => {
                sign_for_azure(request, &*provider.get_credential().await?, account)?;
            }
            Self::Web(rules) => drop(request.extensions_mut().insert(rules.clone())),
        }
        Ok(())
    }
}

fn sign_for_s3(request: &mut HttpRequest, credential: &AwsCredential) -> Result<()> {
    let headers = request.headers_mut();
    let Some(signature) = headers.remove(AUTHORIZATION) else { return Ok(()) };
    // A session's token belongs to that session's key.
    headers.remove("x-amz-security-token");
    headers.remove("x-amz-s3session-token");
    // The signature's scope ends in `/REGION/SERVICE/aws4_request`.
    let scope = signature.to_str().map_err(failed)?.split_once("/aws4_request").unwrap_or_default();
    let [service, region] = [0, 1].map(|n| scope.0.rsplit('/').nth(n).unwrap_or_default());
    let stated_hash = headers.get(BODY_HASH).and_then(|hash| hash.to_str().ok());
    let is_body_signed = stated_hash != Some("UNSIGNED-PAYLOAD");
    let hash = stated_hash.and_then(from_hexadecimal);
    let authorizer = AwsAuthorizer::new(credential, service, region);
    authorizer.with_sign_payload(is_body_signed).try_authorize(request, hash.as_deref())
}

fn from_hexadecimal(text: &str) -> Option<Vec<u8>> {
    let byte_at = |start: usize| u8::from_str_radix(text.get(start..start + 2)?, 16).ok();
    (0..text.len()).step_by(2).map(byte_at).collect()
}

fn sign_for_azure(
    request: &mut HttpRequest,
    credential: &AzureCredential,
    account: &str,
) -> Result<()> {
    request.headers_mut().remove(AUTHORIZATION);
    let url = request.uri().to_string();
    if let Some((path, query)) = url.split_once('?') {
        let without_token = variant::of_query(query).map(|query| format!("{path}?{query}"));
        *request.uri_mut() =
            without_token.as_deref().unwrap_or(path).parse::<Uri>().map_err(failed)?;
    }
    AzureAuthorizer::new(credential, account).try_authorize(request)
}

/// Sends the requests for tokens. They are rare, so it keeps no connection.
#[derive(Debug)]
struct TokenClient(ClientOptions, Arc<Rules>);

impl HttpConnector for TokenClient {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(Self(options.clone(), self.1.clone())))
    }
}

#[async_trait]
impl HttpService for TokenClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = GuardedClient::new(&self.0, self.1.clone());
        client
            .map_err(|error| HttpError::new_boxed(HttpErrorKind::Unknown, error))?
            .call(request)
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_signature_drops_the_tokens_of_another_key() {
        let request = http::Request::put("http://127.0.0.1/claim")
            .header(AUTHORIZATION, "Credential=session/20270101/eu-north-1/s3express/aws4_request")
            .header("x-amz-security-token", "token")
            .header("x-amz-s3session-token", "token");
        let mut request = request.body(Vec::new().into()).unwrap();
        let own = AwsCredential { key_id: "own".into(), secret_key: "secret".into(), token: None };
        sign_for_s3(&mut request, &own).unwrap();
        let signature = request.headers()[AUTHORIZATION].to_str().unwrap();
        assert!(signature.contains("/eu-north-1/s3express/") && !signature.contains("token"));
    }

    #[test]
    fn a_new_sas_token_takes_the_place_of_the_old_one() {
        let request = http::Request::put("http://127.0.0.1/a?se=1&skoid=x&sig=old&comp=block");
        let mut request = request.body(Vec::new().into()).unwrap();
        let token = AzureCredential::SASToken(vec![("sig".into(), "new".into())]);
        sign_for_azure(&mut request, &token, "account").unwrap();
        assert_eq!(request.uri().query(), Some("comp=block&sig=new"));
    }
}
