#include "io/storage/scrubber.hpp"

#include <spdlog/spdlog.h>

namespace tandem::storage {

Scrubber::~Scrubber() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    on_stop_.notify_one();
}

void Scrubber::check(Extent extent, Answer answer) {
    const auto is_sound = [this, extent] {
        rest_for(extent.bytes);
        const Condition condition = scan_segment(folder_, extent, {}).condition;
        return condition.end == extent.bytes && condition.end_of_damage == 0;
    };
    run(is_sound, std::move(answer));
}

void Scrubber::check(SnapshotFile file, Answer answer) {
    const auto is_sound = [this, file] {
        return is_intact(folder_, file, [this](ByteView piece) { rest_for(piece.size()); });
    };
    run(is_sound, std::move(answer));
}

void Scrubber::pause(std::function<void()> then) {
    worker_.post([this, then = std::move(then)] {
        const std::lock_guard lock(mutex_);
        rest(pace_.pause);
        then();
    });
}

void Scrubber::run(std::function<bool()> check, Answer answer) {
    worker_.post([this, check = std::move(check), answer = std::move(answer)] {
        const std::lock_guard lock(mutex_);
        try {
            answer(check());
        } catch (const std::system_error& error) {
            spdlog::warn("{}", error.what());
            answer(false);  // Writing the file again does no harm, whatever the cause.
        }
    });
}

void Scrubber::rest_for(std::uint64_t bytes) {
    constexpr std::uint64_t least_charge = std::uint64_t{64} << 10U;  // A small read costs a disk about as much.
    rest(std::chrono::duration<double>(std::max(bytes, least_charge)) / pace_.bytes_per_second);
}

void Scrubber::rest(std::chrono::duration<double> time) {
    on_stop_.wait_for(mutex_, time, [&] { return is_stopping_; });
}

}  // namespace tandem::storage
