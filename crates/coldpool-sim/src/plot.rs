//! SVG charts for the documentation.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;
use serde::{Deserialize, Serialize};

const CHART_SIZE: (u32, u32) = (760, 400);
const FONT: (&str, u32) = ("sans-serif", 15);
const TITLE_FONT: (&str, u32) = ("sans-serif", 20);
/// Distinguishable with colour blindness.
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

/// A name and its (x, y) points.
pub type Series = (String, Vec<(f64, f64)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Chart {
    Lines { title: String, x_label: String, y_label: String, series: Vec<Series> },
    Bars { title: String, value_label: String, bars: Vec<(String, f64)> },
}

impl Chart {
    pub fn draw(&self, path: &Path) -> Result<()> {
        match self {
            Self::Lines { title, x_label, y_label, series } => {
                draw_line_chart(path, title, x_label, y_label, series)
            }
            Self::Bars { title, value_label, bars } => draw_bar_chart(path, title, value_label, bars),
        }
    }
}

/// Both axes start at zero.
pub fn draw_line_chart(
    path: &Path,
    title: &str,
    x_label: &str,
    y_label: &str,
    series: &[Series],
) -> Result<()> {
    let points = series.iter().flat_map(|(_, points)| points);
    let (max_x, max_y) =
        points.fold((f64::EPSILON, f64::EPSILON), |(max_x, max_y), (x, y)| (max_x.max(*x), max_y.max(*y)));
    let area = SVGBackend::new(path, CHART_SIZE).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, TITLE_FONT)
        .margin(15)
        .x_label_area_size(45)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..max_x, 0.0..max_y * 1.25)?;
    chart.configure_mesh().max_light_lines(0).label_style(FONT).x_desc(x_label).y_desc(y_label).draw()?;
    for ((name, points), color) in series.iter().zip(COLORS.into_iter().cycle()) {
        let style = color.stroke_width(2);
        chart
            .draw_series(LineSeries::new(points.iter().copied(), style))?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(area.present()?)
}

/// Draws horizontal bars from top to bottom, each with its name and value.
pub fn draw_bar_chart(path: &Path, title: &str, value_label: &str, bars: &[(String, f64)]) -> Result<()> {
    let max_value = bars.iter().map(|(_, value)| *value).fold(f64::EPSILON, f64::max);
    let area =
        SVGBackend::new(path, (CHART_SIZE.0, 110 + 38 * u32::try_from(bars.len())?)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, TITLE_FONT)
        .margin(15)
        .x_label_area_size(45)
        .build_cartesian_2d(0.0..max_value * 1.05, -(bars.len() as f64)..0.0)?;
    chart.configure_mesh().disable_mesh().label_style(FONT).x_desc(value_label).draw()?;
    for (index, (name, value)) in bars.iter().enumerate() {
        let top = -(index as f64);
        chart.draw_series([Text::new(
            format!("{name}: {}", format_number(*value)),
            (0.0, top - 0.1),
            FONT,
        )])?;
        chart.draw_series([Rectangle::new([(0.0, top - 0.5), (*value, top - 0.9)], COLORS[0].filled())])?;
    }
    Ok(area.present()?)
}

/// Keeps three significant digits, and prints whole numbers without a fraction.
pub fn format_number(value: f64) -> String {
    let precision = match value.abs() {
        100.0.. => 0,
        _ if value.fract() == 0.0 => 0,
        10.0.. => 1,
        _ => 2,
    };
    format!("{value:.precision$}")
}
