// The rows of an answer, or of a shard's part of it. With a limit it keeps at most about twice that many. A row's
// *record* is its sort key and its values, so records sort as plain bytes.
#pragma once

#include "query/evaluator.hpp"

namespace tandem::query {

class Rows {
public:
    // The plan must outlive it.
    explicit Rows(const Plan& plan) : plan_(plan) {}

    // The evaluator has the terms of the plan's outputs and order.
    void add(Evaluator& evaluator, const Row& row);
    // One of another's. False if it is malformed.
    [[nodiscard]] bool add_record(ByteView record);
    // No further row would be kept.
    [[nodiscard]] bool is_full() const { return plan_.order.empty() && plan_.limit && size() >= *plan_.limit; }
    [[nodiscard]] std::size_t bytes() const { return text_.size() + places_.size() * sizeof(Place); }

    // Appends each record behind its length.
    void write(Buffer& out);
    void sort();

    [[nodiscard]] std::size_t size() const { return places_.size(); }
    // One `put_value` for each output.
    [[nodiscard]] ByteView values_at(std::size_t place) const {
        return whole(places_[place]).substr(places_[place].key_size);
    }

private:
    struct Place {
        std::uint32_t start = 0;
        std::uint32_t key_size = 0;
        std::uint32_t size = 0;
    };

    [[nodiscard]] ByteView whole(Place place) const { return text_.view().substr(place.start, place.size); }
    [[nodiscard]] bool is_outranked(ByteView key) const;
    void keep(std::size_t start, std::size_t key_size);
    void drop_beyond_limit();

    const Plan& plan_;
    Buffer text_;
    std::vector<Place> places_;
    std::optional<std::string> worst_key_;  // Of the best that were here when the others were last dropped.
};

}  // namespace tandem::query
