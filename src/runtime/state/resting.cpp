#include "runtime/state/resting.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

// In the store a process is its body, with zero for the module's number, and then where that number stands.
// A buried one has no module, and has its name and that name's length instead.

namespace tandem::runtime {
namespace {

void put_last_number(Buffer& out, std::size_t number) {
    const std::size_t start = out.size();
    wire::put(out, number);
    std::reverse(out.data() + start, out.data() + out.size());
}

std::size_t take_last_number(ByteView& packed) {
    std::size_t number = 0;
    for (unsigned shift = 0;; shift += 7) {
        const auto part = static_cast<std::uint8_t>(packed.back());
        packed.remove_suffix(1);
        number |= std::size_t{part & 0x7FU} << shift;
        if (part < 0x80U) return number;
    }
}

}  // namespace

RestingRecords::~RestingRecords() {
    if (store_ == nullptr) return;
    begin_new_run();
    store_->recount(counted_, 0, 0);
}

void RestingRecords::recount(RecordStore& store, std::uint64_t awake_bytes, std::uint64_t directory_bytes) {
    (store_ = &store)->recount(counted_, awake_bytes, directory_bytes);
}

HabitNumber RestingRecords::habit_of(const Process& process, const Program* program, bool is_buried) {
    constexpr std::size_t most_with_producers = 200;  // Every process may have a producer of its own.
    const Habit vague{process.instance ? &process.instance.type() : nullptr,
                      program,
                      process.instance ? process.tally : std::uint16_t{0},
                      !process.producers.empty(),
                      process.is_parked(),
                      process.has_ended(),
                      is_buried};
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
                                                           RecordStore& store, bool is_buried) {
    if (habits_.size() > std::numeric_limits<HabitNumber>::max()) return std::nullopt;
    store_ = &store;
    bool is_loadable = true;
    scratch_.clear();
    const std::size_t module_at = runtime::write_body(process, 0, scratch_, &is_loadable);
    if (is_buried) scratch_.append(process.name());
    put_last_number(scratch_, is_buried ? process.name().size() : module_at);
    std::optional<Packed> packed;
    if (is_loadable && scratch_.size() <= largest_record)
        packed = {add_scratch(is_buried), habit_of(process, program, is_buried)};
    if (scratch_.capacity() > 64 * limits::kib) scratch_ = Buffer();  // Each of a node's many shards has one.
    return packed;
}

void RestingRecords::unpack(Packed packed, Process& process, Buffer& body) const {
    body.clear();
    store_->read(packed.address, body);
    const Habit& habit = habits_[packed.habit];
    ByteView bytes = body.view();
    const std::size_t last = take_last_number(bytes);
    if (habit.is_buried) bytes.remove_suffix(last);
    wire::Reader in(bytes);
    read_body(
        process, in, [&](std::uint32_t /*module*/) { return habit.type; }, nullptr);
    TANDEM_CHECK(in.ok());
    process.tally = habit.tally;
}

void RestingRecords::write_body(Packed packed, std::uint32_t module, Buffer& out) const {
    const std::size_t start = out.size();
    store_->read(packed.address, out);
    ByteView body = out.view().substr(start);
    const std::size_t last = take_last_number(body);
    if (habits_[packed.habit].is_buried) return out.truncate(start + body.size() - last);
    const std::size_t module_at = last;
    out.truncate(start + body.size());
    if (module_at == 0 || module == 0) return;
    const std::string rest(body.substr(module_at + 1));
    out.truncate(start + module_at);
    wire::put(out, module);
    out.append(rest);
}

std::string_view RestingRecords::name_in(Address address) const {
    named_.clear_after_burst();
    store_->read(address, named_);
    ByteView record = named_.view();
    const std::size_t length = take_last_number(record);
    return record.substr(record.size() - length);
}

void RestingRecords::release(Address address) {
    store_->release(address);
    ++released_;
}

RestingRecords::Address RestingRecords::move(Packed packed) {
    scratch_.clear();
    store_->read(packed.address, scratch_);
    const Address fresh = add_scratch(habits_[packed.habit].is_buried);
    store_->release(packed.address);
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
