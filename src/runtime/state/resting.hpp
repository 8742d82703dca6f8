// What a shard's processes at rest have in the node's RecordStore. Waking gives back an equal process, so nothing that
// executing a log yields depends on which processes rest.
#pragma once

#include <array>
#include <vector>

#include "runtime/state/process_record.hpp"
#include "runtime/state/record_store.hpp"

namespace tandem::runtime {

// What is known of a process at rest without reading its record. Many share one.
struct Habit {
    const ProcessType* type = nullptr;  // Null unless it is running.
    const Program* program = nullptr;   // The shard's, when it came to rest.
    std::uint16_t tally = 0;
    bool has_other_producers = false;  // Only the record tells which.
    bool is_parked = false;
    bool has_ended = false;  // As Process::has_ended.
    bool is_buried = false;  // Its record has its name, which is in no memory.
    std::optional<ProducerId> only_producer;
    std::uint32_t producer_bytes = 0;  // The memory that this one takes in a process that is awake, rounded.
    friend bool operator==(const Habit&, const Habit&) = default;
};
using HabitNumber = std::uint16_t;

class RestingRecords {
public:
    using Address = RecordStore::Address;
    struct Packed {
        Address address;
        HabitNumber habit = 0;
    };

    // A larger process stays awake. Saving and loading it around each event would stop its shard.
    static constexpr std::size_t largest_record = 16 * limits::mib;

    RestingRecords() = default;
    RestingRecords(const RestingRecords&) = delete;
    RestingRecords& operator=(const RestingRecords&) = delete;
    ~RestingRecords();

    // The store must outlive this. It is null until something has been counted or packed.
    [[nodiscard]] RecordStore* store() const { return store_; }
    void recount(RecordStore& store, std::uint64_t awake_bytes, std::uint64_t directory_bytes);
    [[nodiscard]] const Habit& habit(HabitNumber number) const { return habits_[number]; }

    // Empty if the state has grown too large, or might not load again.
    std::optional<Packed> pack(const Process& process, const Program* program, RecordStore& store, bool is_buried);
    // Fills in all but the name and the place, and calls no user code. The state stands for bytes in `body`.
    void unpack(Packed packed, Process& process, Buffer& body) const;
    // As write_body, for the process that was packed.
    void write_body(Packed packed, std::uint32_t module, Buffer& out) const;
    // Of one that is buried. Valid until it is next called.
    [[nodiscard]] std::string_view name_in(Address address) const;

    void release(Address address);
    // To the newest run.
    [[nodiscard]] Address move(Packed packed);
    void begin_new_run() {
        if (store_ == nullptr) return;
        for (RecordStore::RunNumber& open : open_) store_->close(open);
    }
    // Whether so many records have been released since it last said so.
    bool take_releases(std::size_t enough) { return released_ >= enough && std::exchange(released_, 0) != 0; }

    // For a split: some of the other's records are to be this one's.
    void share(const RestingRecords& other);
    void swap(RestingRecords& other) noexcept;

private:
    HabitNumber habit_of(const Process& process, const Program* program, bool is_buried);
    Address add_scratch(bool is_buried) { return store_->add(open_[is_buried ? 1 : 0], scratch_.view(), is_buried); }

    RecordStore* store_ = nullptr;
    std::array<RecordStore::RunNumber, 2> open_{};  // The second is for buried records.
    ProcessMemory counted_;
    std::vector<Habit> habits_;
    std::size_t released_ = 0;
    Buffer scratch_;
    mutable Buffer named_;
};

}  // namespace tandem::runtime
