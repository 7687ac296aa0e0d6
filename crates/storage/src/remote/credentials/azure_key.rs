//! Signs the source of a copy on Azure. `object_store` signs a blob's escaped name, and Azure checks
//! the plain one (journal 2430).
//! <https://learn.microsoft.com/rest/api/storageservices/create-service-sas#version-2020-12-06-and-later>

use std::collections::BTreeMap;

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use object_store::{
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    path::Path,
};
use reqwest::Url;

/// The published account of Azure's emulator, which `use_emulator` implies.
const EMULATOR_ACCOUNT: &str = "devstoreaccount1";
const EMULATOR_KEY: &str =
    "Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw==";

/// An account's shared key, for the blobs of one container.
#[derive(Debug)]
pub(crate) struct AccountKey {
    key: hmac::Key,
    /// The container's canonical name.
    resource: String,
}

impl AccountKey {
    /// The name of the account that the store of `builder` lies in.
    pub fn account_of(builder: &MicrosoftAzureBuilder) -> String {
        builder.get_config_value(&AzureConfigKey::AccountName).unwrap_or(EMULATOR_ACCOUNT.into())
    }

    /// The key that the store of `builder` signs with, if its credential is a shared key.
    pub fn of(builder: &MicrosoftAzureBuilder) -> Option<Self> {
        let option = |name| builder.get_config_value(&name);
        let account = Self::account_of(builder);
        let key = option(AzureConfigKey::AccessKey).unwrap_or(EMULATOR_KEY.into());
        Some(Self {
            key: hmac::Key::new(hmac::HMAC_SHA256, &BASE64_STANDARD.decode(key).ok()?),
            resource: format!("/blob/{account}/{}", option(AzureConfigKey::ContainerName)?),
        })
    }

    /// Replaces the signature of the service SAS in `url`, which is that of `blob`.
    pub fn sign_again(&self, url: &mut Url, blob: &Path) {
        let mut query: BTreeMap<_, _> = url.query_pairs().into_owned().collect();
        let lines = |names: &[&str]| {
            let values = names.iter().map(|name| query.get(*name).map_or("", String::as_str));
            values.collect::<Vec<_>>().join("\n")
        };
        let before = lines(&["sp", "st", "se"]);
        let after = lines(&[
            "si", "sip", "spr", "sv", "sr", "snapshot", "ses", "rscc", "rscd", "rsce", "rscl",
            "rsct",
        ]);
        let text = format!("{before}\n{}/{blob}\n{after}", self.resource);
        query.insert("sig".into(), BASE64_STANDARD.encode(hmac::sign(&self.key, text.as_bytes())));
        url.query_pairs_mut().clear().extend_pairs(query);
    }
}
