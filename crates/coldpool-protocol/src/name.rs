//! Names of VMs and domains, restricted so that they are inert in logs, terminals, labels and paths.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Limit on the bytes of a name.
pub const MAX_NAME_LENGTH: usize = 255;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("a name must have 1 to {MAX_NAME_LENGTH} bytes, not {0}")]
    Length(usize),
    #[error("VM name {0:?} contains a control character")]
    VmCharacter(String),
    #[error(
        "domain name {0:?} must start with a letter or digit and contain only ASCII letters, digits, '-', '_' and '.'"
    )]
    DomainCharacter(String),
}

macro_rules! define_name {
    ($(#[$documentation:meta])* $name:ident, $is_valid:expr, $error:path) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl TryFrom<String> for $name {
            type Error = NameError;

            fn try_from(text: String) -> Result<Self, NameError> {
                if !(1..=MAX_NAME_LENGTH).contains(&text.len()) {
                    return Err(NameError::Length(text.len()));
                }
                if $is_valid(&text) { Ok(Self(text)) } else { Err($error(text)) }
            }
        }

        impl FromStr for $name {
            type Err = NameError;

            fn from_str(text: &str) -> Result<Self, NameError> {
                text.to_owned().try_into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_name!(
    /// A label that a client chooses. It need not be unique and never becomes a path.
    VmName,
    is_valid_vm_name,
    NameError::VmCharacter
);

define_name!(
    /// The name of a trust domain and of its directory.
    DomainName,
    is_valid_domain_name,
    NameError::DomainCharacter
);

/// Includes the characters that change the layout of the surrounding text.
pub fn is_control_character(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn is_valid_vm_name(text: &str) -> bool {
    !text.contains(is_control_character)
}

fn is_valid_domain_name(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character))
}
