#include "replication/log/transcripts.hpp"

#include <algorithm>

namespace tandem {
namespace {

using PiecePart = TranscriptPiece::Part;

bool is_first(PiecePart part) {
    return part == PiecePart::whole || part == PiecePart::first;
}

bool is_last(PiecePart part) {
    return part == PiecePart::whole || part == PiecePart::last;
}

PiecePart part_of(bool begins, bool ends) {
    if (begins) return ends ? PiecePart::whole : PiecePart::first;
    return ends ? PiecePart::last : PiecePart::middle;
}

}  // namespace

void Transcripts::read(const Entry& entry) {
    ByteView events = entry.events;
    const std::optional<Preface> preface = take_preface(events);
    if (!preface) return;
    const LogIndex index = entry.position.index;
    for (wire::Reader pieces(preface->pieces); !pieces.done();) {
        const auto piece = pieces.get<TranscriptPiece>();
        if (const LogIndex of = index - piece.entries_back; of > logged_through())
            pieces_.push_back({index, of, piece.part, std::string(piece.lines)});
    }
    if (const LogIndex through = index - preface->entries_back; through > logged_through())
        uncommitted_.push_back({index, through});
}

void Transcripts::cut_after(LogIndex index) {
    while (!pieces_.empty() && pieces_.back().logged_at > index) pieces_.pop_back();
    while (!uncommitted_.empty() && uncommitted_.back().logged_at > index) uncommitted_.pop_back();
    while (!unsettled_.empty() && unsettled_.back() > index) unsettled_.pop_back();
    while (!made_.empty() && made_.back().of > index) made_.pop_back();
}

void Transcripts::commit_through(LogIndex index) {
    for (; !uncommitted_.empty() && uncommitted_.front().logged_at <= index; uncommitted_.pop_front()) {
        if (committed_through_ < went_by_clock_) omissions_logged_at_ = uncommitted_.front().logged_at;
        committed_through_ = uncommitted_.front().through;
    }
}

// A term can end amid a transcript's pieces. A next primary whose own differs logs that afresh, or none if it is empty.
Transcripts::Pieces Transcripts::pieces_of(LogIndex of) const {
    const auto begin = std::ranges::lower_bound(pieces_, of, {}, &Piece::of);
    const auto end = std::ranges::upper_bound(pieces_, of, {}, &Piece::of);
    if (begin == end || !is_last(std::prev(end)->part)) return {end, end};
    auto first = std::prev(end);
    while (!is_first(first->part) && first != begin) --first;
    return {first, end};
}

ByteView Transcripts::logged(LogIndex of, Buffer& scratch) const {
    const Pieces pieces = pieces_of(of);
    if (pieces.empty()) return {};
    if (pieces.size() == 1) return pieces.front().lines;
    scratch.clear();
    scratch.reserve(pieces.size() * pieces.front().lines.size());
    for (const Piece& piece : pieces) scratch.append(piece.lines);
    return scratch.view();
}

bool Transcripts::is_logged_as(LogIndex of, ByteView lines) const {
    for (const Piece& piece : pieces_of(of)) {
        if (!lines.starts_with(piece.lines)) return false;
        lines.remove_prefix(piece.lines.size());
    }
    return lines.empty();
}

// Two copies may overrun at different events, and a spliced transcript would be one that no copy has made.
std::size_t Transcripts::logged_start_of(const Made& made) const {
    std::optional<std::size_t> matched;
    for (const Piece& piece : std::ranges::equal_range(pieces_, made.of, {}, &Piece::of)) {
        if (is_first(piece.part)) matched = 0;
        const bool fits = matched && made.lines().substr(*matched).starts_with(piece.lines);
        matched = fits ? std::optional(*matched + piece.lines.size()) : std::nullopt;
    }
    return matched.value_or(0);
}

void Transcripts::on_executed(LogIndex index, ByteView made, const std::shared_ptr<const Buffer>& owner) {
    constexpr std::size_t most_copied = std::size_t{4} << 20U;
    executed_ = index;
    for (wire::Reader transcripts(made); !transcripts.done();) {
        const auto [of, lines] = transcripts.get<Transcript>();
        unsettled_.push_back(of);
        if (owner && lines.size() > most_copied) {
            made_.push_back({.of = of, .owner = owner, .lent = lines});
        } else if (!lines.empty()) {
            made_.push_back({of, std::string(lines)});
        }
    }
}

bool Transcripts::settle() {
    for (; !unsettled_.empty() && unsettled_.front() <= committed_through_; unsettled_.pop_front()) {
        const bool has_lines = !made_.empty() && made_.front().of == unsettled_.front();
        if (!is_logged_as(unsettled_.front(), has_lines ? made_.front().lines() : ByteView{})) return false;
        if (has_lines) made_.pop_front();
    }
    while (!pieces_.empty() && pieces_.front().of <= std::min(executed_, committed_through_)) pieces_.pop_front();
    return true;
}

std::size_t Transcripts::unlogged_bytes() const {
    std::size_t bytes = 0;
    for (auto made = made_.rbegin(); made != made_.rend() && made->of > logged_through(); ++made)
        bytes += made->lines().size() - made->logged_bytes;
    return bytes;
}

void Transcripts::begin_logging() {
    doubted_through_ = std::min(fed_without_through_, logged_through());
    for (Made& made : made_) made.logged_bytes = 0;
}

void Transcripts::put_preface(LogIndex entry, std::size_t most_bytes, Buffer& out) {
    if (!has_unlogged()) return;
    Buffer pieces;
    auto made = std::ranges::upper_bound(made_, logged_through(), {}, &Made::of);
    while (made != made_.end() && pieces.size() < most_bytes) {
        if (made->logged_bytes == 0) made->logged_bytes = logged_start_of(*made);
        const std::size_t sent = made->logged_bytes;
        const ByteView lines = made->lines().substr(sent, most_bytes);
        const bool ends = sent + lines.size() == made->lines().size();
        wire::put(pieces, TranscriptPiece{entry - made->of, part_of(sent == 0, ends), lines});
        made->logged_bytes += lines.size();
        if (ends) ++made;
    }
    const LogIndex through = made == made_.end() ? unsettled_.back() : made->of - 1;
    wire::put(out, preface_mark, Preface{entry - through, pieces.view()});
}

}  // namespace tandem
