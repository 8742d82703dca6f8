#include "io/pipe/host_shelf.hpp"

#include <fcntl.h>

#include <bit>
#include <mutex>
#include <vector>

#include "base/os/worker.hpp"
#include "io/pipe/shared_file.hpp"
#include "io/pipe/shelf_memory.hpp"

namespace tandem {
namespace {

constexpr std::uint64_t smallest_mapping = std::uint64_t{16} << 20U;
constexpr std::uint64_t least_idle_bytes = std::uint64_t{32} << 20U;
constexpr std::uint64_t quickly_wiped_bytes = std::uint64_t{1} << 20U;

class SharedBin final : public Bin {
public:
    SharedBin(int fd, BinNumber number) : fd_(fd), number_(number) {}

    [[nodiscard]] BinNumber number() const override { return number_; }
    [[nodiscard]] ByteView view() const override { return {memory_.get(), size_}; }
    [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }

    char* open(std::uint64_t size) override {
        size_ = std::min(size, bin_capacity);  // The size is another process's word.
        used_bytes_ = std::max(used_bytes_, size_);
        if (size_ > memory_.get_deleter().size)
            memory_ = map_bin(fd_, number_, std::bit_ceil(std::max(size_, smallest_mapping)));
        return memory_.get();
    }

    // So that no state of an erased process stays. A node may have written further than the lane was told.
    void wipe() {
        std::fill_n(memory_.get(), used_bytes_, '\0');
        const auto used = static_cast<off_t>(used_bytes_);
        ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start_of_bin(number_) + used,
                    static_cast<off_t>(bin_capacity) - used);
    }

    void free_memory() {
        used_bytes_ = 0;
        wipe();
    }

private:
    int fd_;
    BinNumber number_;
    MappedBin memory_;
    std::uint64_t size_ = 0;
    std::uint64_t used_bytes_ = 0;
};

}  // namespace

class HostShelf::Bins {
public:
    explicit Bins(std::uint64_t most_idle_bytes) : most_idle_bytes_(most_idle_bytes) {}

    [[nodiscard]] int fd() const { return file_.get(); }

    BinPtr take() {
        const std::lock_guard lock(mutex_);
        if (warm_.empty() && cold_.empty()) {
            const auto number = static_cast<BinNumber>(all_.size() + 1);
            cold_.push_back(all_.emplace_back(std::make_unique<SharedBin>(fd(), number)).get());
        }
        std::vector<SharedBin*>& idle = warm_.empty() ? cold_ : warm_;
        SharedBin* const bin = idle.back();
        idle.pop_back();
        idle_bytes_ -= bin->used_bytes();
        return {bin, [this](SharedBin* unused) { give_back(unused); }};
    }

private:
    void give_back(SharedBin* bin) {
        const std::lock_guard lock(mutex_);
        const bool stays_warm = idle_bytes_ + bin->used_bytes() <= most_idle_bytes_;
        if (stays_warm) idle_bytes_ += bin->used_bytes();
        if (stays_warm && bin->used_bytes() <= quickly_wiped_bytes) {
            bin->wipe();
            return warm_.push_back(bin);
        }
        sweeper_.post([this, bin, stays_warm] {
            stays_warm ? bin->wipe() : bin->free_memory();
            const std::lock_guard lock(mutex_);
            (stays_warm ? warm_ : cold_).push_back(bin);
        });
    }

    const std::uint64_t most_idle_bytes_;
    os::Fd file_ = create_shared_file("tandem-shelf", shelf_capacity);
    std::mutex mutex_;
    std::vector<std::unique_ptr<SharedBin>> all_;
    std::vector<SharedBin*> warm_;
    std::vector<SharedBin*> cold_;
    std::uint64_t idle_bytes_ = 0;
    os::Worker sweeper_{"shelf"};
};

HostShelf::HostShelf(std::uint64_t memory_budget)
    : bins_(std::make_unique<Bins>(std::max(least_idle_bytes, memory_budget / 64))) {}

HostShelf::~HostShelf() = default;

int HostShelf::memory_fd() const {
    return bins_->fd();
}

BinPtr HostShelf::take_bin() {
    return bins_->take();
}

}  // namespace tandem
