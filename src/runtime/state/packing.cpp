#include "runtime/state/packing.hpp"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <numeric>
#include <span>

#include "protocol/node_frames.hpp"
#include "protocol/parcel.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {
namespace {

struct Addressed {
    ShardId to;
    std::uint32_t size;
    const char* start;
};

using Letters = boost::container::small_vector<Addressed, 256>;

// Keeps the order of those for one shard. It counts and does not compare, since half of all comparisons would be
// mispredicted.
void sort_by_shard(Letters& letters, std::uint32_t shard_count) {
    constexpr std::size_t few = 8;
    if (letters.size() <= few) {
        std::ranges::sort(letters, {}, [](const Addressed& letter) { return std::pair(letter.to, letter.start); });
        return;
    }
    for (unsigned shift = 0; (std::uint64_t{shard_count} - 1) >> shift != 0; shift += 8) {
        const auto digit = [shift](const Addressed& letter) { return (letter.to >> shift) & 0xFFU; };
        const Letters unsorted = letters;
        std::array<std::uint32_t, 256> places{};
        for (const Addressed& letter : unsorted) ++places[digit(letter)];
        std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
        for (const Addressed& letter : unsorted) letters[places[digit(letter)]++] = letter;
    }
}

// An output::Send, spelt out so that the letters are copied only once.
void put_parcel(ByteView marks, std::span<const Addressed> letters, std::size_t bytes, SendNumber number,
                Buffer& sends) {
    wire::put(sends, wire::tag_of<output::Any, output::Send>, letters[0].to, number,
              marks.size() + Parcel::head_bytes(letters.size()) + bytes);
    sends.append(marks);
    Parcel::put_head(sends, letters.size());
    char* at = sends.reserve(bytes);
    for (const Addressed& letter : letters) at = copy_bytes(at, {letter.start, letter.size});
    sends.grow(bytes);
}

ShardId first_shard_in(Range range, const Layout& layout) {
    return layout.shard_at(static_cast<Point>(range.from));
}

// The same letters, but one that is for some points is cut into a letter for each shard that owns a part of them.
[[gnu::cold]] Buffer divide_by_owner(ByteView letters, const Layout& layout) {
    Buffer divided;
    wire::for_each_frame<letter::Any>(letters, [&]<class Letter>(Letter letter) {
        if constexpr (letter::ForPoints<Letter>) {
            Range left = letter.points.range();
            left.to = std::min(left.to, all_points.to);  // No shard would ever take a point beyond the last.
            for (; left.from < left.to; left.from = letter.points.range().to) {
                const std::uint64_t end = std::min(left.to, layout.range_of(first_shard_in(left, layout)).to);
                letter.points = letter::Points::of({left.from, end});
                wire::put_frame<letter::Any>(divided, letter);
            }
        } else {
            wire::put_frame<letter::Any>(divided, letter);
        }
    });
    return divided;
}

}  // namespace

SendNumber pack_letters(ByteView letters, const Packing& packing, SendNumbers numbers, Buffer& sends) {
    Letters addressed;
    bool must_divide = false;
    for (wire::Reader reader(letters); !reader.done();) {
        const char* const start = reader.rest().data();
        ShardId to = 0;
        read_letter(reader, [&]<class Letter>(const Letter& letter) {
            if constexpr (letter::ForPoints<Letter>) {
                to = first_shard_in(letter.points.range(), *packing.layout);
                must_divide |= letter.points.range().to > packing.layout->range_of(to).to;
            } else if constexpr (std::is_same_v<Letter, letter::Handover>) {
                to = letter.shard;
            } else {
                to = packing.layout->shard_of(letter.to);
            }
        });
        addressed.push_back({to, static_cast<std::uint32_t>(reader.rest().data() - start), start});
    }
    if (must_divide) [[unlikely]]
        return pack_letters(divide_by_owner(letters, *packing.layout).view(), packing, numbers, sends);
    sort_by_shard(addressed, packing.layout->size());

    Buffer marks;
    SendNumber highest = numbers.after;
    SendNumber number = numbers.after;
    for (std::span<const Addressed> left(addressed.data(), addressed.size()); !left.empty();) {
        const auto is_for_same_shard = [&](std::size_t at) { return at < left.size() && left[at].to == left[0].to; };
        std::size_t count = 1;
        std::size_t bytes = left[0].size;
        while (is_for_same_shard(count) && bytes + left[count].size <= packing.parcel_bytes) {
            bytes += left[count++].size;
        }
        const bool is_last = !is_for_same_shard(count);
        number = std::max(number + 1, is_last ? numbers.closing : 0);
        marks.clear();
        if (const Edition edition = packing.layout->edition_of(left[0].to))
            wire::put(marks, Parcel::for_edition, edition);
        if (!packing.stamp.empty()) wire::put(marks, Parcel::stamped, packing.stamp);
        put_parcel(marks.view(), left.first(count), bytes, number, sends);
        highest = std::max(highest, number);
        if (is_last) number = numbers.after;
        left = left.subspan(count);
    }
    return highest;
}

}  // namespace tandem::runtime
