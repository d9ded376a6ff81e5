//! Finds credentials and a region where AWS's own tools do: in variables, then in a profile.

use std::{collections::BTreeMap, fs, io::ErrorKind, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use configparser::ini::Ini;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting};

use crate::files;

/// A profile with one of these gets its credentials in a way that the S3 client lacks.
const UNSUPPORTED: [&str; 5] =
    ["role_arn", "sso_session", "sso_start_url", "credential_process", "login_session"];
const REGION_TIMEOUT: Duration = Duration::from_secs(5);

/// Fills in what `bucket` lacks from the profile that the `variable`s select.
pub fn with_profile(
    mut bucket: AmazonS3Builder,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<AmazonS3Builder> {
    let lacks = |setting| bucket.get_config_value(&setting).is_none();
    let lacks_region = lacks(Setting::Region);
    let lacks_credentials = lacks(Setting::AccessKeyId) && lacks(Setting::WebIdentityTokenFile);
    if !lacks_region && !lacks_credentials {
        return Ok(bucket);
    }
    let profile = read_profile(variable)?;
    let mut wanted = Vec::from_iter(lacks_region.then_some("region"));
    if lacks_credentials {
        // To go on to the machine's role would act under another identity than the user chose.
        if let Some(key) = UNSUPPORTED.iter().find(|key| profile.contains_key(**key)) {
            bail!(
                "the AWS profile has `{key}`, which is not supported: set the variables that \
                 `aws configure export-credentials --format env` prints"
            );
        }
        wanted.extend(["aws_access_key_id", "aws_secret_access_key", "aws_session_token"]);
    }
    for (key, value) in profile.iter().filter(|(key, _)| wanted.contains(&key.as_str())) {
        // A comment within a line begins only after a space.
        let comment = [" #", " ;"].iter().filter_map(|start| value.find(start)).min();
        bucket =
            bucket.with_config(key.parse()?, value[..comment.unwrap_or(value.len())].trim_end());
    }
    Ok(bucket)
}

fn read_profile(variable: impl Fn(&str) -> Option<String>) -> Result<BTreeMap<String, String>> {
    let name = variable("AWS_PROFILE").filter(|it| !it.is_empty()).unwrap_or("default".into());
    let in_config = if name == "default" { name.clone() } else { format!("profile {name}") };
    let files = [
        ("AWS_CONFIG_FILE", "config", &in_config),
        ("AWS_SHARED_CREDENTIALS_FILE", "credentials", &name),
    ];
    let (mut profile, mut is_found) = (BTreeMap::new(), name == "default");
    for (path_variable, file, section) in files {
        let (named, home) = (variable(path_variable).map(PathBuf::from), variable("HOME"));
        let in_home = home.map(|home| PathBuf::from(home).join(".aws").join(file));
        let Some(path) = named.as_ref().or(in_home.as_ref()) else { continue };
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            // A service may be kept out of all home folders.
            Err(error) if error.kind() == ErrorKind::PermissionDenied && named.is_none() => {
                continue;
            }
            text => text.with_context(|| path.display().to_string())?,
        };
        // A secret may have any character, and the parser's error may quote one.
        let mut parser = Ini::new_cs();
        parser.set_inline_comment_symbols(Some(&[]));
        let sections = parser.read(files::without_mark(&text).into());
        let mut sections = sections.map_err(|_| anyhow!("{} is malformed", path.display()))?;
        let Some(settings) = sections.remove(section) else { continue };
        profile.extend(settings.into_iter().filter_map(|(key, value)| Some((key, value?))));
        is_found = true;
    }
    ensure!(is_found, "there is no AWS profile `{name}`");
    Ok(profile)
}

/// The region that the bucket at `url` says it is in. S3 tells that even to those whom it refuses.
pub async fn region_of(url: &str) -> Result<Option<String>> {
    let mut client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
    if url.starts_with("http://") {
        client = client.tls_certs_only([]);
    }
    let answer = client.timeout(REGION_TIMEOUT).build()?.head(url).send().await?;
    let region = answer.headers().get("x-amz-bucket-region").and_then(|it| it.to_str().ok());
    let is_name = |it: &&str| it.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    Ok(region.filter(is_name).map(String::from))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_gives_what_the_variables_leave_out_or_a_clear_error() {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join(".aws")).unwrap();
        let config =
            "[default]\nregion = r0\n[profile work]\nregion = r1\n[profile sso]\nsso_session = s";
        let keys = "[default]\naws_access_key_id = k0\n[work]\naws_access_key_id=k1\n# a comment\naws_session_token=t#;==";
        fs::write(home.path().join(".aws/config"), config).unwrap();
        fs::write(home.path().join(".aws/credentials"), keys).unwrap();
        let found = |given: AmazonS3Builder, profile: &str| {
            let variables =
                BTreeMap::from([("HOME", home.path().to_str().unwrap()), ("AWS_PROFILE", profile)]);
            match with_profile(given, |name| variables.get(name).map(|it| it.to_string())) {
                Ok(bucket) => [Setting::Region, Setting::AccessKeyId, Setting::Token]
                    .map(|setting| bucket.get_config_value(&setting).unwrap_or_default())
                    .join(" "),
                Err(error) => error.to_string(),
            }
        };
        let nothing = AmazonS3Builder::new;
        assert_eq!(found(nothing(), ""), "r0 k0 ");
        assert_eq!(found(nothing(), "work"), "r1 k1 t#;==");
        assert_eq!(found(nothing().with_access_key_id("own"), "work"), "r1 own ");
        assert_eq!(found(nothing().with_region("own"), "work"), "own k1 t#;==");
        assert!(found(nothing(), "sso").contains("`sso_session`, which is not supported"));
        assert!(found(nothing(), "typo").contains("no AWS profile `typo`"));
    }
}
