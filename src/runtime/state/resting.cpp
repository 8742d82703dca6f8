#include "runtime/state/resting.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

// In the store a process is its body, with zero for the module's number, and then where that number stands.

namespace tandem::runtime {
namespace {

void put_module_place(Buffer& out, std::size_t place) {
    const std::size_t start = out.size();
    wire::put(out, place);
    std::reverse(out.data() + start, out.data() + out.size());
}

std::size_t take_module_place(ByteView& packed) {
    std::size_t place = 0;
    for (unsigned shift = 0;; shift += 7) {
        const auto part = static_cast<std::uint8_t>(packed.back());
        packed.remove_suffix(1);
        place |= std::size_t{part & 0x7FU} << shift;
        if (part < 0x80U) return place;
    }
}

}  // namespace

RestingRecords::~RestingRecords() {
    if (store_ == nullptr) return;
    store_->close(open_);
    store_->recount(counted_, 0, 0);
}

void RestingRecords::recount(RecordStore& store, std::uint64_t awake_bytes, std::uint64_t directory_bytes) {
    (store_ = &store)->recount(counted_, awake_bytes, directory_bytes);
}

HabitNumber RestingRecords::habit_of(const Process& process, const Program* program) {
    constexpr std::size_t most_with_producers = 200;  // Every process may have a producer of its own.
    const Habit vague{process.instance ? &process.instance.type() : nullptr, program,
                      process.instance ? process.tally : std::uint16_t{0}, !process.producers.empty(),
                      process.is_parked()};
    Habit habit = vague;
    if (process.producers.size() == 1) {
        process.producers.for_each([&](ProducerId producer, std::size_t bytes) {
            habit.has_other_producers = false;
            habit.only_producer = producer;
            habit.producer_bytes = static_cast<std::uint32_t>(bytes & ~(std::bit_floor(bytes) / 4 - 1));
        });
    }
    auto found = std::ranges::find(habits_, habit);
    if (found == habits_.end() && habits_.size() >= most_with_producers)
        found = std::ranges::find(habits_, habit = vague);
    if (found == habits_.end()) found = habits_.insert(found, habit);
    return static_cast<HabitNumber>(found - habits_.begin());
}

std::optional<RestingRecords::Packed> RestingRecords::pack(const Process& process, const Program* program,
                                                           RecordStore& store) {
    if (habits_.size() > std::numeric_limits<HabitNumber>::max()) return std::nullopt;
    store_ = &store;
    bool is_loadable = true;
    scratch_.clear();
    put_module_place(scratch_, runtime::write_body(process, 0, scratch_, &is_loadable));
    std::optional<Packed> packed;
    if (is_loadable && scratch_.size() <= largest_record)
        packed = {store.add(open_, scratch_.view()), habit_of(process, program)};
    if (scratch_.capacity() > 64 * limits::kib) scratch_ = Buffer();  // Each of a node's many shards has one.
    return packed;
}

void RestingRecords::unpack(Packed packed, Process& process, Buffer& body) const {
    body.clear();
    store_->read(packed.address, body);
    const Habit& habit = habits_[packed.habit];
    ByteView bytes = body.view();
    take_module_place(bytes);
    wire::Reader in(bytes);
    read_body(
        process, in, [&](std::uint32_t /*module*/) { return habit.type; }, nullptr);
    TANDEM_CHECK(in.ok());
    process.tally = habit.tally;
}

void RestingRecords::write_body(Address address, std::uint32_t module, Buffer& out) const {
    const std::size_t start = out.size();
    store_->read(address, out);
    ByteView body = out.view().substr(start);
    const std::size_t module_at = take_module_place(body);
    out.truncate(start + body.size());
    if (module_at == 0 || module == 0) return;
    const std::string rest(body.substr(module_at + 1));
    out.truncate(start + module_at);
    wire::put(out, module);
    out.append(rest);
}

void RestingRecords::release(Address address) {
    store_->release(address);
    ++released_;
}

RestingRecords::Address RestingRecords::move(Address address) {
    scratch_.clear();
    store_->read(address, scratch_);
    const Address fresh = store_->add(open_, scratch_.view());
    store_->release(address);
    return fresh;
}

void RestingRecords::share(const RestingRecords& other) {
    store_ = other.store_;
    habits_ = other.habits_;
}

void RestingRecords::swap(RestingRecords& other) noexcept {
    std::swap(store_, other.store_);
    std::swap(open_, other.open_);
    std::swap(counted_, other.counted_);
    habits_.swap(other.habits_);
}

}  // namespace tandem::runtime
