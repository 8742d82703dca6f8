#include "runtime/consume/parts.hpp"

#include <algorithm>
#include <span>

namespace tandem::runtime {
namespace {

using Piece = AcknowledgedParts::Piece;

auto piece_holding(auto& pieces, std::uint64_t point) {
    return std::prev(std::ranges::upper_bound(pieces, point, {}, &Piece::from));
}

// At least one.
std::span<const Piece> pieces_in(const AcknowledgedParts& parts, Range part) {
    const auto first = piece_holding(parts.pieces, part.from);
    return {first, std::ranges::lower_bound(std::next(first), parts.pieces.end(), part.to, {}, &Piece::from)};
}

void divide_pieces_at(std::vector<Piece>& pieces, std::uint64_t point) {
    const auto whole = piece_holding(pieces, point);
    if (whole->from != point && point != all_points.to) pieces.insert(std::next(whole), {point, whole->through});
}

}  // namespace

void acknowledge_part(AcknowledgedParts& parts, Range part, StreamPosition through) {
    std::vector<Piece>& pieces = parts.pieces;
    if (pieces.empty()) pieces.emplace_back();
    divide_pieces_at(pieces, part.from);
    divide_pieces_at(pieces, part.to);
    for (auto piece = piece_holding(pieces, part.from); piece != pieces.end() && piece->from < part.to; ++piece)
        piece->through = std::max(piece->through, through);
    pieces.erase(std::ranges::unique(pieces, {}, &Piece::through).begin(), pieces.end());
}

void acknowledge_parts(AcknowledgedParts& parts, const AcknowledgedParts& more) {
    for (std::size_t place = 0; place < more.pieces.size(); ++place) {
        const std::uint64_t end = place + 1 < more.pieces.size() ? more.pieces[place + 1].from : all_points.to;
        acknowledge_part(parts, {more.pieces[place].from, end}, more.pieces[place].through);
    }
}

StreamPosition acknowledged_in(const AcknowledgedParts& parts, Range part) {
    if (parts.pieces.empty()) return {};
    return std::ranges::min(pieces_in(parts, part), {}, &Piece::through).through;
}

StreamPosition furthest_acknowledged_in(const AcknowledgedParts& parts, Range part) {
    if (parts.pieces.empty()) return {};
    return std::ranges::max(pieces_in(parts, part), {}, &Piece::through).through;
}

}  // namespace tandem::runtime
