//! A cluster's certificate authority.
//!
//! Each file that it issues is all that one kind of process needs: a private key, its certificate,
//! and the authority's certificate.

use std::{io, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_protocol::Trust;
use ledgerline_runtime::real::{TENANT_SUFFIX, Tls, certificate_name, read_secret};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use time::OffsetDateTime;

use crate::{files, units::DAY};

pub const AUTHORITY_FILE: &str = "authority.pem";
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(30 * 365);
const KINDS: [Trust; 3] = [Trust::Node, Trust::Operator, Trust::Client];

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

/// P-256 is as strong as the connections' AES-128, and the library's default takes many times as long to verify.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

impl Authority {
    pub fn generate() -> Result<Self> {
        let (key, mut parameters) = (new_key()?, authority_parameters());
        parameters.not_before = OffsetDateTime::now_utc() - DAY;
        parameters.not_after = OffsetDateTime::now_utc() + AUTHORITY_LIFETIME;
        let certificate = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate })
    }

    /// The authority in `folder`, which is made if the folder has no certificates yet.
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(AUTHORITY_FILE);
        match read_secret(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                ensure!(
                    !KINDS.iter().any(|&kind| folder.join(file_name(kind)).exists()),
                    "{} is missing, and no running node would accept a new authority's \
                     certificates: put it back to renew them, or choose another --dir",
                    path.display()
                );
                let new = Self::generate()?;
                files::write(&path, new.issuer.key().serialize_pem() + &new.certificate)?;
                Ok(new)
            }
            read => read
                .map_err(Into::into)
                .and_then(|pem| Self::from_pem(&pem))
                .with_context(|| format!("cannot use the authority in {}", path.display())),
        }
    }

    /// Takes a key and its certificate in any order. Further certificates are trusted too.
    fn from_pem(text: &[u8]) -> Result<Self> {
        let blocks = pem::parse_many(text)?;
        let (chain, others): (Vec<_>, Vec<_>) =
            blocks.into_iter().partition(|block| block.tag() == "CERTIFICATE");
        let key = others.iter().find(|block| block.tag() == "PRIVATE KEY").context(
            "it has no unencrypted private key in PKCS #8: `openssl pkcs8 -topk8 -nocrypt` makes one",
        )?;
        let (key, der) = (KeyPair::try_from(key.contents())?, chain.first());
        let der = der.context("no certificate")?.contents();
        let (_, own) = x509_parser::parse_x509_certificate(der)?;
        let may_sign = own.key_usage()?.is_none_or(|usage| usage.value.key_cert_sign());
        ensure!(own.is_ca() && may_sign, "its first certificate may not sign others");
        ensure!(own.validity().is_valid(), "its certificate has expired, or is not valid yet");

        let issuer = Issuer::from_ca_cert_der(&der.into(), key)?;
        let sample = CertificateParams::default().signed_by(&new_key()?, &issuer)?;
        let (_, sample) = x509_parser::parse_x509_certificate(sample.der())?;
        ensure!(
            sample.verify_signature(Some(own.public_key())).is_ok(),
            "its key is not that of its first certificate"
        );
        ensure!(
            sample.issuer().as_raw() == own.subject().as_raw(),
            "its name repeats a field, and cannot be copied: issue certificates with its own tools"
        );
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        Ok(Self { issuer, certificate: pem::encode_many_config(&chain, config) })
    }

    /// The text of a certificate file with a new key.
    pub fn issue(&self, kind: Trust, expiry: OffsetDateTime) -> Result<String> {
        self.issue_named(certificate_name(kind), certificate_name(kind), kind, expiry)
    }

    /// Likewise, for a tenant.
    pub fn issue_for_tenant(&self, tenant: &str, expiry: OffsetDateTime) -> Result<String> {
        self.issue_named(tenant, &format!("{tenant}{TENANT_SUFFIX}"), Trust::Client, expiry)
    }

    fn issue_named(
        &self,
        subject: &str,
        dns_name: &str,
        kind: Trust,
        expiry: OffsetDateTime,
    ) -> Result<String> {
        let mut parameters = CertificateParams::new([dns_name.to_string()])?;
        parameters.distinguished_name = common_name(subject);
        // The certificate is valid from a day early, for machines whose clocks are behind.
        parameters.not_before = expiry.min(OffsetDateTime::now_utc()) - DAY;
        parameters.not_after = expiry;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if kind == Trust::Node {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = new_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Ok(key.serialize_pem() + &certificate.pem() + &self.certificate)
    }

    /// Writes a file of each kind into `folder`, in place of any that is there.
    pub fn issue_all(&self, folder: &Path, lifetime: Duration) -> Result<()> {
        for kind in KINDS {
            let pem = self.issue(kind, OffsetDateTime::now_utc() + lifetime)?;
            files::write(&folder.join(file_name(kind)), pem)?;
        }
        Ok(())
    }
}

/// When a process's own certificate expires.
pub fn expiry(tls: &Tls) -> Result<OffsetDateTime> {
    let der = tls.certificate();
    let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
    Ok(certificate.validity().not_after.to_datetime())
}

pub fn file_name(kind: Trust) -> &'static str {
    match kind {
        Trust::Client => "client.pem",
        Trust::Operator => "operator.pem",
        Trust::Node => "node.pem",
    }
}

fn authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = common_name("Ledgerline authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ones_own_authority_issues_files_that_verify_or_is_refused() {
        let (key, mut parameters) = (KeyPair::generate().unwrap(), authority_parameters());
        parameters.distinguished_name = common_name("corp");
        let own = parameters.self_signed(&key).unwrap();
        let open = |key: &KeyPair, certificate: String| {
            Authority::from_pem((certificate + &key.serialize_pem()).as_bytes())
        };
        let authority = open(&key, own.pem()).unwrap();
        let file = authority.issue(Trust::Node, OffsetDateTime::now_utc() + DAY).unwrap();
        let blocks = pem::parse_many(file).unwrap();
        let [issued, signer] = [1, 2]
            .map(|index| x509_parser::parse_x509_certificate(blocks[index].contents()).unwrap().1);
        assert_eq!((issued.issuer(), blocks.len()), (signer.subject(), 3));
        issued.verify_signature(Some(signer.public_key())).unwrap();

        assert!(open(&KeyPair::generate().unwrap(), own.pem()).is_err(), "another key");
        parameters.is_ca = IsCa::NoCa;
        assert!(open(&key, parameters.self_signed(&key).unwrap().pem()).is_err(), "no authority");
    }
}
