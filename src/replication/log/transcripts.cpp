#include "replication/log/transcripts.hpp"

#include <algorithm>

namespace tandem {

void Transcripts::read(const Entry& entry) {
    ByteView events = entry.events;
    const std::optional<Preface> preface = take_preface(events);
    if (!preface) return;
    const LogIndex index = entry.position.index;
    for (wire::Reader pieces(preface->pieces); !pieces.done();) {
        const auto piece = pieces.get<TranscriptPiece>();
        if (const LogIndex of = index - piece.entries_back; of > logged_through())
            pieces_.push_back({index, of, piece.is_first, piece.is_last, std::string(piece.lines)});
    }
    if (const LogIndex through = index - preface->entries_back; through > logged_through())
        uncommitted_.push_back({index, through});
}

void Transcripts::cut_after(LogIndex index) {
    while (!pieces_.empty() && pieces_.back().logged_at > index) pieces_.pop_back();
    while (!uncommitted_.empty() && uncommitted_.back().logged_at > index) uncommitted_.pop_back();
}

void Transcripts::commit_through(LogIndex index) {
    for (; !uncommitted_.empty() && uncommitted_.front().logged_at <= index; uncommitted_.pop_front())
        committed_through_ = uncommitted_.front().through;
}

// A term can end amid a transcript's pieces. The next primary then logs its own from the start, or none if it is empty.
ByteView Transcripts::logged(LogIndex of, Buffer& scratch) const {
    const auto [begin, end] = std::ranges::equal_range(pieces_, of, {}, &Piece::of);
    if (begin == end || !std::prev(end)->is_last) return {};
    auto piece = std::prev(end);
    if (piece->is_first) return piece->lines;
    while (!piece->is_first && piece != begin) --piece;
    scratch.clear();
    for (; piece != end; ++piece) scratch.append(piece->lines);
    return scratch.view();
}

void Transcripts::on_executed(LogIndex index, ByteView made) {
    executed_ = index;
    for (wire::Reader transcripts(made); !transcripts.done();) {
        const auto [of, lines] = transcripts.get<Transcript>();
        unsettled_.push_back(of);
        if (!lines.empty()) made_.push_back({of, std::string(lines)});
    }
}

bool Transcripts::settle() {
    Buffer scratch;
    for (; !unsettled_.empty() && unsettled_.front() <= committed_through_; unsettled_.pop_front()) {
        const bool has_lines = !made_.empty() && made_.front().of == unsettled_.front();
        if (logged(unsettled_.front(), scratch) != (has_lines ? ByteView(made_.front().lines) : ByteView{}))
            return false;
        if (has_lines) made_.pop_front();
    }
    while (!pieces_.empty() && pieces_.front().of <= std::min(executed_, committed_through_)) pieces_.pop_front();
    return true;
}

void Transcripts::put_preface(LogIndex entry, std::size_t most_bytes, std::size_t& sent, Buffer& out) const {
    if (!has_unlogged()) return;
    Buffer pieces;
    auto made = std::ranges::upper_bound(made_, logged_through(), {}, &Made::of);
    while (made != made_.end() && pieces.size() < most_bytes) {
        const ByteView lines = ByteView(made->lines).substr(sent, most_bytes);
        const bool is_last = sent + lines.size() == made->lines.size();
        wire::put(pieces, TranscriptPiece{entry - made->of, sent == 0, is_last, lines});
        sent = is_last ? 0 : sent + lines.size();
        if (is_last) ++made;
    }
    const LogIndex through = made == made_.end() ? unsettled_.back() : made->of - 1;
    wire::put(out, preface_mark, Preface{entry - through, pieces.view()});
}

}  // namespace tandem
