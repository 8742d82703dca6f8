#include "query/rows.hpp"

#include <algorithm>

namespace tandem::query {

void Rows::add(Evaluator& evaluator, const Row& row) {
    if (is_full()) return;
    const std::size_t start = text_.size();
    for (const SortKey& key : plan_.order)
        put_sort_key(text_, evaluator.value_of(key.term, row), key.descends, key.has_nulls_first);
    const std::size_t key_size = text_.size() - start;
    if (is_outranked(text_.view().substr(start))) return text_.truncate(start);
    for (const TermId output : plan_.outputs) put_value(text_, evaluator.value_of(output, row));
    keep(start, key_size);
}

bool Rows::add_record(ByteView record) {
    wire::Reader in(record);
    const std::size_t key_size = in.varint();
    if (!in.ok() || key_size > in.rest().size()) return false;
    if (is_full() || is_outranked(in.rest().substr(0, key_size))) return true;
    const std::size_t start = text_.size();
    text_.append(in.rest());
    keep(start, key_size);
    return true;
}

// Rows with equal keys are ranked by their values, so that the same states always give the same answer.
bool Rows::is_outranked(ByteView key) const {
    return worst_key_ && key > *worst_key_;
}

void Rows::keep(std::size_t start, std::size_t key_size) {
    const auto narrow = [](std::size_t size) { return static_cast<std::uint32_t>(size); };
    places_.push_back({narrow(start), narrow(key_size), narrow(text_.size() - start)});
    if (plan_.limit && size() / 2 > *plan_.limit) drop_beyond_limit();
}

void Rows::drop_beyond_limit() {
    if (!plan_.limit || size() <= *plan_.limit) return;
    const auto first_dropped = places_.begin() + static_cast<std::ptrdiff_t>(*plan_.limit);
    std::ranges::nth_element(places_, first_dropped, {}, [this](Place place) { return whole(place); });
    worst_key_ = whole(*first_dropped).substr(0, first_dropped->key_size);
    places_.erase(first_dropped, places_.end());
    Buffer kept;
    for (Place& place : places_) {
        kept.append(whole(place));
        place.start = static_cast<std::uint32_t>(kept.size() - place.size);
    }
    text_ = std::move(kept);
}

void Rows::write(Buffer& out) {
    drop_beyond_limit();
    Buffer key_size;
    out.reserve(bytes());
    for (const Place place : places_) {
        key_size.clear();
        wire::put(key_size, place.key_size);
        wire::put(out, key_size.size() + place.size, place.key_size);
        out.append(whole(place));
    }
}

void Rows::sort() {
    drop_beyond_limit();
    if (!plan_.order.empty()) std::ranges::sort(places_, {}, [this](Place place) { return whole(place); });
}

}  // namespace tandem::query
