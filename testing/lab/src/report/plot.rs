//! The page's plots, as SVG.

use maud::{Markup, html};

use super::{Joiner, Report};

/// The margins that the axes' labels need: left, and below.
const LEFT: f64 = 44.0;
const BELOW: f64 = 22.0;
/// Room for a caption above, and for half a label to the right.
const ABOVE: f64 = 22.0;
const RIGHT: f64 = 16.0;
/// More points than this cannot be told apart, and a page may have hundreds of plots.
const MAX_POINTS: usize = 240;

/// Maps figures to a picture.
struct Frame {
    width: f64,
    height: f64,
    x_max: f64,
    y_max: f64,
}

impl Frame {
    fn x(&self, value: f64) -> f64 {
        round(LEFT + (self.width - LEFT - RIGHT) * (value / self.x_max).clamp(0.0, 1.0))
    }

    fn y(&self, value: f64) -> f64 {
        round(
            self.height
                - BELOW
                - (self.height - BELOW - ABOVE) * (value / self.y_max).clamp(0.0, 1.0),
        )
    }

    /// The picture: the axes, with `content` over them.
    fn draw(&self, label: &str, (x_unit, y_unit): (&str, &str), content: &Markup) -> Markup {
        html! {
            svg viewBox=(format!("0 0 {} {}", self.width, self.height)) role="img" aria-label=(label) {
                @for tick in ticks(self.y_max) {
                    (self.line("grid", (0.0, tick), (self.x_max, tick)))
                    text x=(LEFT - 6.0) y=(self.y(tick) + 4.0) text-anchor="end" { (tick) (y_unit) }
                }
                @for tick in ticks(self.x_max) {
                    text x=(self.x(tick)) y=(self.height - 5.0) text-anchor="middle" { (tick) (x_unit) }
                }
                (content)
            }
        }
    }

    fn line(&self, class: &str, from: (f64, f64), to: (f64, f64)) -> Markup {
        html! { line.(class) x1=(self.x(from.0)) y1=(self.y(from.1)) x2=(self.x(to.0)) y2=(self.y(to.1)) {} }
    }

    /// A stretch of time, as a box that hangs from `top`.
    fn band(
        &self,
        class: &str,
        (from, until): (f64, f64),
        top: f64,
        height: f64,
        title: &str,
    ) -> Markup {
        let width = round(self.x(until) - self.x(from)).max(1.5);
        html! { rect.(class) x=(self.x(from)) y=(top) width=(width) height=(height) { title { (title) } } }
    }

    fn curve(&self, points: &[(f64, f64)]) -> Markup {
        let thinned =
            points.iter().step_by(points.len().div_ceil(MAX_POINTS).max(1)).chain(points.last());
        let points: Vec<_> =
            thinned.map(|(x, y)| format!("{},{}", self.x(*x), self.y(*y))).collect();
        html! { polyline.received points=(points.join(" ")) {} }
    }
}

fn round(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// Up to six round numbers from zero to `max`.
fn ticks(max: f64) -> impl Iterator<Item = f64> {
    let power = 10_f64.powf((max / 5.0).log10().floor());
    let step = [1.0, 2.0, 2.5, 5.0].map(|n| n * power).into_iter().find(|step| max / step < 6.0);
    let step = step.unwrap_or(10.0 * power);
    (0..6)
        .map(move |n| (f64::from(n) * step * 1e3).round() / 1e3)
        .take_while(move |tick| *tick <= max)
}

/// One joiner's progress over time. All of a report's share their axes.
pub(super) fn course(report: &Report, joiner: &Joiner) -> Markup {
    let percent = |sample: &super::Sample| {
        100.0 * sample.bytes_in.max(sample.verified_bytes) as f64 / report.flat_bytes.max(1) as f64
    };
    let ends = report.joiners.iter().filter_map(|joiner| joiner.course.last());
    let (x_max, y_max) = ends
        .fold((1.0_f64, 100.0_f64), |(x, y), (at, sample)| (x.max(*at), y.max(percent(sample))));
    let (width, height) = if report.joiners.len() == 1 { (920.0, 300.0) } else { (450.0, 190.0) };
    let frame = Frame { width, height, x_max, y_max };
    let points: Vec<_> = joiner.course.iter().map(|(at, sample)| (*at, percent(sample))).collect();

    let steps = || joiner.course.windows(2).map(|pair| (pair[0], pair[1]));
    let pivots = steps().filter(|(before, after)| after.1.pivots > before.1.pivots);
    let heals = steps().filter(|(before, after)| after.1.heal_bytes > before.1.heal_bytes);
    let content = html! {
        (faults(report, joiner, &frame))
        @for (before, after) in heals { (frame.band("heal", (before.0, after.0), frame.y(0.0), 4.0, "healing")) }
        @if let (Some(start), Some(wire)) = (joiner.started, joiner.wire_seconds) {
            @let shown = wire.min(x_max - start);
            (frame.line("wire", (start, 0.0), (start + shown, 100.0 * shown / wire)))
        }
        (frame.curve(&points))
        @for (_, (at, sample)) in pivots {
            circle.pivot cx=(frame.x(at)) cy=(frame.y(percent(&sample))) r="2.5" {}
        }
    };
    frame.draw(&format!("The progress of {}", joiner.name), (" s", "%"), &content)
}

/// The joiner's own faults as named bands, and those of the peers and the chain as a strip.
fn faults(report: &Report, joiner: &Joiner, frame: &Frame) -> Markup {
    let blows =
        report.faults.iter().flat_map(|fault| fault.strikes.iter().map(move |blow| (fault, blow)));
    let mut blows: Vec<_> = blows.filter(|(_, blow)| blow.at < frame.x_max).collect();
    blows.sort_by(|a, b| a.1.at.total_cmp(&b.1.at));
    let (own, mut others): (Vec<_>, Vec<_>) =
        blows.into_iter().partition(|(_, blow)| blow.node == joiner.name);
    others.retain(|(_, blow)| report.joiners.iter().all(|joiner| joiner.name != blow.node));
    others.dedup_by_key(|(fault, blow)| (fault.action, blow.at as i64));
    let span = |blow: &super::FaultEffect| (blow.at, blow.until.unwrap_or(frame.x_max));
    html! {
        @for (fault, blow) in others {
            (frame.band("other", span(blow), ABOVE, 4.0, &format!("{} on {}", fault.action, fault.target)))
        }
        @for (fault, blow) in own {
            (frame.band("fault", span(blow), ABOVE, frame.y(0.0) - ABOVE, &fault.action.to_string()))
            // Upright, so that neighbours seldom overlap.
            text.named transform=(format!("translate({} {}) rotate(90)", frame.x(blow.at) + 1.0, ABOVE + 7.0)) {
                (fault.action)
            }
        }
    }
}

/// The share of the joiners that were synced within each time of their start.
pub(super) fn spread(report: &Report) -> Markup {
    let mut times: Vec<_> = report.joiners.iter().filter_map(|joiner| joiner.seconds).collect();
    times.sort_by(f64::total_cmp);
    let wire = report.joiners.iter().filter_map(|joiner| joiner.wire_seconds).reduce(f64::max);
    let x_max = 1.05 * times.iter().copied().chain(wire).fold(1.0, f64::max);
    let frame = Frame { width: 920.0, height: 220.0, x_max, y_max: 100.0 };
    let percent = |count: usize| 100.0 * count as f64 / report.joiners.len() as f64;
    let stairs =
        times.iter().enumerate().flat_map(|(n, at)| [(*at, percent(n)), (*at, percent(n + 1))]);
    let content = html! {
        @if let Some(wire) = wire {
            (frame.line("wire", (wire, 0.0), (wire, 100.0)))
            text x=(frame.x(wire)) y=(ABOVE - 6.0) text-anchor="end" { "plain copy" }
        }
        (frame.curve(&stairs.collect::<Vec<_>>()))
        text x=(LEFT) y=(ABOVE - 6.0) { "joiners synced within" }
    };
    frame.draw("The spread of join times", (" s", "%"), &content)
}
