//! The plain-text layout of every table that the command prints.

use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};

#[derive(Clone, Copy)]
pub enum Column {
    /// Aligned to the left.
    Text(&'static str),
    /// Aligned to the right.
    Number(&'static str),
}

impl Column {
    pub fn get_title(self) -> &'static str {
        let (Self::Text(title) | Self::Number(title)) = self;
        title
    }
}

pub fn format_table<const N: usize>(
    columns: [Column; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(columns.map(Column::get_title)).add_rows(rows);
    for (table_column, column) in table.column_iter_mut().zip(columns) {
        table_column.set_padding((0, 2));
        if let Column::Number(_) = column {
            table_column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

pub fn format_bytes(byte_count: usize) -> String {
    ByteSize(byte_count as u64).to_string()
}
