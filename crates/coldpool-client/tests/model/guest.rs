//! The specification: what the guest may read, given what it has done.

/// The content of a whole page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Content {
    #[default]
    Zeros,
    /// Repeats [`FILL_PATTERN`].
    Pattern,
    First,
    Second,
}

pub const FILL_PATTERN: [u8; 4] = [1; 4];

impl Content {
    pub const WRITABLE: [Self; 3] = [Self::Pattern, Self::First, Self::Second];

    pub fn find_fill_pattern(self) -> Option<[u8; 4]> {
        match self {
            Self::Zeros => Some([0; 4]),
            Self::Pattern => Some(FILL_PATTERN),
            Self::First | Self::Second => None,
        }
    }

    pub fn from_fill_pattern(pattern: [u8; 4]) -> Self {
        if pattern == FILL_PATTERN { Self::Pattern } else { Self::Zeros }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Expectation {
    content: Content,
    /// A discard overlapped or followed the last write, so the page may turn into zeros, once.
    may_be_zeros: bool,
    /// No write has overlapped the discard in progress.
    is_discard_last: bool,
}

impl Expectation {
    /// Returns whether the guest may read `actual`.
    pub fn record_read(&mut self, actual: Content) -> bool {
        if self.may_be_zeros && actual == Content::Zeros {
            self.content = Content::Zeros;
        }
        actual == self.content
    }

    pub fn record_write(&mut self, content: Content, is_discard_running: bool) {
        *self = Self { content, may_be_zeros: is_discard_running, is_discard_last: false };
    }

    pub fn begin_discard(&mut self) {
        (self.may_be_zeros, self.is_discard_last) = (true, true);
    }

    /// `MADV_DONTNEED` promises zeros when it returns; `MADV_FREE` does not.
    pub fn finish_discard(&mut self, promises_zeros: bool) {
        if std::mem::take(&mut self.is_discard_last) && promises_zeros {
            *self = Self::default();
        }
    }
}
