#include "runtime/execute/postbag.hpp"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "protocol/node_frames.hpp"
#include "protocol/parcel.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

void Postbag::clear() {
    if (letters_.size() > limits::mib) *this = Postbag();  // A burst's memory goes back.
    letters_.clear();
    items_.clear();
    stamp_.clear();
}

void Postbag::stamp(ByteView stamp) {
    if (!stamp.empty()) wire::put(stamp_, Parcel::stamped, stamp);
}

SendNumber Postbag::pack(SendNumber after, SendNumber closing, std::size_t parcel_bytes, Buffer& sends) {
    // By shard and then by start, without a branch: shards come in no order, so half of them would be mispredicted.
    boost::sort::pdqsort_branchless(items_.begin(), items_.end(), [](const Item& one, const Item& other) {
        return one.to < other.to + std::uint64_t{one.start < other.start};
    });
    SendNumber highest = after;
    SendNumber number = after;
    for (std::span<const Item> left = items_; !left.empty();) {
        const auto is_for_same_shard = [&](std::size_t at) { return at < left.size() && left[at].to == left[0].to; };
        std::size_t count = 1;
        std::size_t bytes = left[0].size;
        while (is_for_same_shard(count) && bytes + left[count].size <= parcel_bytes) bytes += left[count++].size;
        const bool is_last = !is_for_same_shard(count);
        number = std::max(number + 1, is_last ? closing : 0);
        put_parcel(left.first(count), bytes, number, sends);
        highest = std::max(highest, number);
        if (is_last) number = after;
        left = left.subspan(count);
    }
    return highest;
}

void Postbag::put_parcel(std::span<const Item> items, std::size_t bytes, SendNumber number, Buffer& sends) const {
    wire::put_frame<output::Any>(sends, output::Send{items[0].to, number, {}});
    sends.truncate(sends.size() - 1);  // The empty payload's length, so that the letters are copied only once.
    wire::put(sends, stamp_.size() + Parcel::head_bytes(items.size()) + bytes);
    sends.append(stamp_.view());
    Parcel::put_head(sends, items.size());
    for (const Item& item : items) sends.append(letters_.view().substr(item.start, item.size));
}

}  // namespace tandem::runtime
