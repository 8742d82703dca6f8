#include "tools/cli/series/difference.hpp"

#include <algorithm>
#include <array>
#include <random>

namespace tandem::cli {
namespace {

constexpr std::size_t smallest_chunk = 256;
constexpr std::size_t largest_chunk = 2048;
constexpr unsigned boundary_bits = 8;  // A chunk is about 256 bytes longer than the smallest.
constexpr std::size_t new_bytes_at_a_time = std::size_t{1} << 20U;

// By a Gear hash, whose top bits depend on the last 64 bytes. No stored format depends on where chunks end.
std::size_t size_of_first_chunk(ByteView bytes) {
    constexpr std::size_t window = 64;
    static const auto gears = [] {
        std::array<std::uint64_t, 256> numbers{};
        std::ranges::generate(numbers, std::mt19937_64());  // NOLINT(cert-msc32-c,cert-msc51-cpp)
        return numbers;
    }();
    if (bytes.size() <= smallest_chunk) return bytes.size();
    const std::size_t most = std::min(bytes.size(), largest_chunk);
    std::uint64_t hash = 0;
    for (std::size_t at = smallest_chunk - window; at < most; ++at) {
        hash = (hash << 1U) + gears[static_cast<unsigned char>(bytes[at])];
        if (hash >> (window - boundary_bits) == 0 && at >= smallest_chunk) return at + 1;
    }
    return most;
}

void append_piece(Pieces& pieces, const Piece& next) {
    Piece* const last = pieces.empty() ? nullptr : &pieces.back();
    if (last != nullptr && last->source == next.source && last->offset + last->size == next.offset) {
        last->size += next.size;
    } else {
        pieces.push_back(next);
    }
}

Pieces compose(const Pieces& later, const Pieces& earlier) {
    std::vector<std::uint64_t> ends;
    ends.reserve(earlier.size());
    for (const Piece& piece : earlier) ends.push_back((ends.empty() ? 0 : ends.back()) + piece.size);
    Pieces whole;
    for (Piece wanted : later) {
        if (wanted.source != Piece::earlier_stream) {
            append_piece(whole, wanted);
            continue;
        }
        auto place = static_cast<std::size_t>(std::ranges::upper_bound(ends, wanted.offset) - ends.begin());
        for (; wanted.size != 0 && place < earlier.size(); ++place) {
            const Piece& found = earlier[place];
            const std::uint64_t left = ends[place] - wanted.offset;
            const std::uint64_t size = std::min(left, wanted.size);
            append_piece(whole, {found.source, found.offset + found.size - left, size});
            wanted.offset += size;
            wanted.size -= size;
        }
    }
    return whole;
}

}  // namespace

void StreamDiffer::add(ByteView item) {
    checksum_.add(item);
    while (!item.empty()) {
        const std::size_t size = size_of_first_chunk(item);
        add_chunk(item.substr(0, size));
        item.remove_prefix(size);
    }
}

void StreamDiffer::add_chunk(ByteView chunk) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(chunk.data(), chunk.size(), seed_);
    chunks_.push_back({{hash.low64, hash.high64}, recipe_.size});
    recipe_.size += chunk.size();
    if (const Chunk* const same = find_earlier(chunks_.back().hash))
        return append_piece(unplaced_, {Piece::earlier_stream, same->offset, chunk.size()});
    append_piece(unplaced_, {Piece::this_cut, new_bytes_.size(), chunk.size()});
    new_bytes_.append(chunk);
    if (new_bytes_.size() >= new_bytes_at_a_time) store_new_bytes();
}

// Of equal chunks, such as those of zeros, it prefers the one that lets a piece run on.
const Chunk* StreamDiffer::find_earlier(const Chunk::Hash& hash) {
    if (expected_ == earlier_.size() || earlier_[expected_].hash != hash) {
        if (places_.empty()) {
            places_.reserve(earlier_.size());
            for (std::size_t place = 0; place < earlier_.size(); ++place) places_.emplace(earlier_[place].hash, place);
        }
        const auto found = places_.find(hash);
        if (found == places_.end()) return nullptr;
        expected_ = found->second;
    }
    return &earlier_[expected_++];
}

void StreamDiffer::store_new_bytes() {
    const std::uint64_t start = add_bytes_(new_bytes_.view());
    for (Piece piece : unplaced_) {
        if (piece.source == Piece::this_cut) piece.offset += start;
        append_piece(recipe_.pieces, piece);
    }
    unplaced_.clear();
    new_bytes_.clear();
}

std::pair<StreamRecipe, Chunks> StreamDiffer::finish() {
    store_new_bytes();
    recipe_.checksum = wire::Fixed64{checksum_.value()};
    chunks_.shrink_to_fit();
    return {std::move(recipe_), std::move(chunks_)};
}

void RecipeComposer::add_earlier(Pieces pieces) {
    for (Piece& piece : pieces) {
        if (piece.source != Piece::earlier_stream) piece.source = Piece::this_cut + cuts_;
    }
    ++cuts_;
    runs_.push_back({1, std::move(pieces)});
    while (runs_.size() > 1 && runs_.back().cuts == runs_[runs_.size() - 2].cuts) join_last_two();
}

void RecipeComposer::join_last_two() {
    Run& later = runs_[runs_.size() - 2];
    later = {later.cuts + runs_.back().cuts, compose(later.pieces, runs_.back().pieces)};
    runs_.pop_back();
}

Pieces RecipeComposer::finish() {
    runs_.emplace_back();  // Before the first cut there was an empty stream.
    while (runs_.size() > 1) join_last_two();
    return std::move(runs_.front().pieces);
}

}  // namespace tandem::cli
