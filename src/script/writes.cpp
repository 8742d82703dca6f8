#include "script/writes.hpp"

namespace tandem::script {

bool Writes::add(Value object, Edit edit) {
    if (edit.is_idle) return false;
    writes_.push_back({steps_, object, std::move(edit)});
    return true;
}

// The writes themselves lie at one path. The objects that they bring have a path for each field, and so may gain some.
Value Writes::take_digest(const Shared& shared) {
    Digest digest(program_, engine_);
    if (writes_.empty()) return digest.to_value();
    std::unordered_map<Value, std::uint32_t> numbers;
    for (const auto& [number, object] : shared) numbers.emplace(object, number);
    std::erase_if(writes_, [&](const Write& write) { return !numbers.contains(write.object); });
    std::ranges::sort(writes_, {}, [&](const Write& write) { return std::pair(write.step, numbers.at(write.object)); });
    Hashed hashed;
    for (const auto& [step, object, edit] : std::exchange(writes_, {})) {
        std::vector<std::uint64_t> outline{numbers.at(object), edit.traits, edit.offset, edit.removed.size()};
        for (const auto& [from, count] : edit.runs) outline.insert(outline.end(), {from ? *from + 1 : 0, count});
        for (const std::vector<Value>* const values : {&edit.removed, &edit.added}) {
            for (const Value value : *values) {
                digest.add_item(value);
                if (!is_object(value)) continue;
                outline.push_back(numbers.contains(value) ? numbers.at(value) + 1 : 0);
                digest.add_all_parts(value, hashed);
            }
        }
        digest.add_item(encode_value(std::tuple(outline, edit.bytes)));
    }
    return digest.to_value();
}

void Writes::begin_event(std::vector<std::uint32_t> numbers) {
    if (numbers.size() < watched_.size() ||
        !std::equal(numbers.begin(), numbers.begin() + std::ssize(watched_), numbers_.begin())) {
        earlier_.clear();
        for (Watched& each : watched_) earlier_.emplace(each.object, std::move(each.contents));
        watched_.clear();
    }
    numbers_ = std::move(numbers);
}

void Writes::end_step() {
    begin_step();
    for (auto& [object, contents] : watched_) {
        if (!contents.is_still_that_of(engine_, object)) add(object, catch_up(engine_, contents, object));
    }
}

void Writes::pass_exchange(const std::vector<Value>& numbered) {
    while (watched_.size() < numbers_.size() && numbers_[watched_.size()] < numbered.size()) {
        const Value object = numbered[numbers_[watched_.size()]];
        if (engine_.kind_of(object) < engine_object)
            throw std::invalid_argument("it no longer has the objects that it shares with the process");
        auto known = earlier_.extract(object);
        watched_.push_back({object, known ? std::move(known.mapped()) : Contents(engine_, object)});
    }
    for (auto& [object, contents] : watched_) {
        if (!contents.is_still_that_of(engine_, object)) contents = Contents(engine_, object);
    }
}

Writes::Shared Writes::watched() const {
    Shared shared;
    for (std::size_t place = 0; place < watched_.size(); ++place)
        shared.emplace_back(numbers_[place], watched_[place].object);
    return shared;
}

}  // namespace tandem::script
