#include "runtime/state/record_store.hpp"

#include <algorithm>
#include <stdexcept>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "base/prefetch.hpp"
#include "base/rare.hpp"
#include "runtime/state/folds.hpp"

namespace tandem::runtime {
namespace {

// It follows each record.
using RecordChecksum = std::array<char, 4>;

RecordChecksum checksum_of_record(ByteView record, std::uint32_t salt) {
    return std::bit_cast<RecordChecksum>(static_cast<std::uint32_t>(hash64(record)) + salt);
}

}  // namespace

RecordStore::RecordStore(const ColdOptions& options)
    : folds_(std::make_unique<Folds>()), file_(options.file, options.run_bytes), budget_(options.memory_bytes) {
    TANDEM_CHECK(options.run_bytes <= std::size_t{1} << 18U);  // Address::offset
}

RecordStore::~RecordStore() = default;

RecordStore::RunNumber RecordStore::open_run() {
    if (free_runs_.empty()) {
        free_runs_.push_back(static_cast<RunNumber>(runs_.size()));
        runs_.emplace_back();
    }
    const RunNumber number = free_runs_.back();
    free_runs_.pop_back();
    runs_[number].is_open = true;
    runs_[number].salt = ++runs_opened_;
    return number;
}

RecordStore::Address RecordStore::add(RunNumber& open, ByteView record, bool is_buried) {
    const std::size_t size = record.size() + sizeof(RecordChecksum);
    const std::size_t run_bytes = file_.page_bytes();
    if (open != 0 && runs_[open].size + size > run_bytes) {
        close(open);
        write_out();
    }
    if (open == 0) open = open_run();
    Run& run = runs_[open];
    run.is_buried = is_buried;
    const Address address{size > run_bytes ? 0 : size, run.size, open, 1};
    if (const std::size_t room = run.bytes.capacity(); run.size + size > room) {  // Most owners never fill a run.
        run.bytes.reserve(std::max(run.size + size, std::min(16 * room, run_bytes)));
        memory_.packed += run.bytes.capacity() - room;
    }
    const RecordChecksum checksum = checksum_of_record(record, run.salt);
    run.bytes.insert(run.bytes.end(), record.begin(), record.end());
    run.bytes.insert(run.bytes.end(), checksum.begin(), checksum.end());
    run.size += size;
    run.live += size;
    if (run.size >= run_bytes) {
        close(open);
        write_out();
    }
    return address;
}

void RecordStore::close(RunNumber& open) {
    const RunNumber number = std::exchange(open, 0);
    if (number == 0) return;
    Run& run = runs_[number];
    run.is_open = false;
    run.in_line = line_.insert(run.is_buried ? line_.begin() : line_.end(), number);
    if (run.live == 0) free_run(number);
}

std::size_t RecordStore::size_of(Address address) const {
    return address.size != 0 ? address.size : runs_[address.run].size;
}

void RecordStore::release(Address address) {
    Run& run = runs_[address.run];
    run.live -= size_of(address);
    if (run.live == 0 && !run.is_open) free_run(address.run);
}

void RecordStore::free_run(RunNumber number) {
    const Run run = std::exchange(runs_[number], {});
    if (run.pages.empty()) line_.erase(run.in_line);
    for (const std::uint64_t page : run.pages) file_.release(page);
    memory_.packed -= run.bytes.capacity();
    memory_.on_disk -= run.pages.size() * file_.page_bytes();
    if (run.is_buried) buried_on_disk_ -= run.pages.size() * file_.page_bytes();
    if (last_read_ == number) last_read_ = 0;
    free_runs_.push_back(number);
}

bool RecordStore::should_move(Address address) const {
    const Run& run = runs_[address.run];
    if (run.is_condemned) return true;
    // Memory is dearer than disk, and cheaper to copy.
    if (run.pages.empty()) return !run.is_open && std::uint64_t{4} * run.live < std::uint64_t{3} * run.size;
    return run.live < run.size && std::uint64_t{2} * run.live < run.pages.size() * file_.page_bytes();
}

void RecordStore::recount(ProcessMemory& counted, std::uint64_t awake, std::uint64_t directory) {
    memory_.awake += awake - std::exchange(counted.awake, awake);
    memory_.directory += directory - std::exchange(counted.directory, directory);
}

void RecordStore::write_out() {
    constexpr int most_at_once = 4;
    constexpr std::uint32_t pause_after_failure = 256;
    for (int written = 0; written < most_at_once && !line_.empty(); ++written) {
        if (memory_.resident() <= budget_ && !runs_[line_.front()].is_buried) return;
        if (writes_to_skip_ != 0) {
            --writes_to_skip_;
            return;
        }
        try {
            move_to_file(runs_[line_.front()]);
        } catch (const std::runtime_error&) {
            // The run stays in memory. The lane writes to the same disk, and holds inputs back while that is full.
            writes_to_skip_ = pause_after_failure;
        }
    }
}

void RecordStore::move_to_file(Run& run) {
    const std::size_t page_bytes = file_.page_bytes();
    decltype(run.pages) pages;
    const std::size_t room = run.bytes.capacity();
    const std::size_t padded = (run.size + page_bytes - 1) / page_bytes * page_bytes;
    run.bytes.reserve(padded);
    run.bytes.resize(padded);
    memory_.packed += run.bytes.capacity() - room;
    try {
        for (std::size_t at = 0; at < padded; at += page_bytes)
            pages.push_back(file_.write({&run.bytes[at], page_bytes}));
    } catch (const std::runtime_error&) {
        for (const std::uint64_t page : pages) file_.release(page);
        throw;
    }
    TANDEM_RARE("processes go to disk");
    memory_.packed -= std::exchange(run.bytes, {}).capacity();
    memory_.on_disk += padded;
    if (run.is_buried) buried_on_disk_ += padded;
    run.pages = std::move(pages);
    line_.erase(run.in_line);
}

std::uint64_t& RecordStore::lately_prefetched(Address address) {
    constexpr unsigned bits = 12;
    lately_prefetched_.resize(1U << bits);
    return lately_prefetched_[std::bit_cast<std::uint64_t>(address) * 0x9E3779B97F4A7C15U >> (64 - bits)];
}

void RecordStore::prefetch(Address address) {
    const Run& run = runs_[address.run];
    if (run.pages.empty()) return prefetch_lines<5>(&run.bytes[address.offset]);
    const auto bits = std::bit_cast<std::uint64_t>(address);
    if (std::exchange(lately_prefetched(address), bits) == bits) return;
    address.size == 0 ? prefetch_run(address) : file_.prefetch(run.pages[0] + address.offset, address.size);
}

void RecordStore::prefetch_run(Address address) {
    const RunNumber number = address.run;
    if (std::exchange(last_prefetched_, number) == number) return;
    for (const std::uint64_t page : runs_[number].pages) file_.prefetch(page, file_.page_bytes());
}

void RecordStore::read_from_file(const Run& run, std::size_t offset, std::span<char> into) {
    for (const std::uint64_t page : run.pages) {
        const std::span<char> part = into.first(std::min(into.size(), file_.page_bytes()));
        file_.read(page + offset, part);
        into = into.subspan(part.size());
    }
}

bool RecordStore::fetches_whole(RunNumber number) {
    constexpr std::uint32_t enough = 8;
    if (std::exchange(last_read_, number) != number) reads_in_a_row_ = 0;
    const Run& run = runs_[number];
    if (run.pages.size() > 1) return false;
    if (reads_in_a_row_ + 1 == enough) {
        whole_.clear();
        read_from_file(run, 0, {whole_.reserve(run.size), run.size});
        whole_.grow(run.size);
    }
    reads_in_a_row_ = std::min(reads_in_a_row_ + 1, enough);
    return reads_in_a_row_ == enough;
}

void RecordStore::read(Address address, Buffer& out) {
    const Run& run = runs_[address.run];
    const std::size_t size = size_of(address);
    const std::size_t record_size = size - sizeof(RecordChecksum);
    if (run.pages.empty()) return out.append({&run.bytes[address.offset], record_size});
    lately_prefetched(address) = 0;
    char* const room = out.reserve(size);
    if (fetches_whole(address.run)) {
        whole_.view().copy(room, size, address.offset);
    } else {
        read_from_file(run, address.offset, {room, size});
    }
    if (!std::ranges::equal(checksum_of_record({room, record_size}, run.salt),
                            ByteView(room, size).substr(record_size)))
        throw std::runtime_error("a process that was moved to disk fails its checksum");
    out.grow(record_size);
}

}  // namespace tandem::runtime
