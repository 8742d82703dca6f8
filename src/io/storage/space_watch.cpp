#include "io/storage/space_watch.hpp"

namespace tandem::storage {

void SpaceWatch::start() {
    parts_.keeper.post([this] { keep_looking(); });
}

void SpaceWatch::look_soon() {
    parts_.keeper.post([this] { look(); });
}

void SpaceWatch::keep_looking() {
    using namespace std::chrono_literals;
    look();
    parts_.keeper.post_after(space_ >= FreeSpace::nearly_gone ? 100ms : 1s, [this] { keep_looking(); });
}

void SpaceWatch::look() {
    const auto judge = [&] { return judge_space(parts_.measure(), largest_snapshot_bytes_); };
    FreeSpace space = judge();
    parts_.past.set_has_room(space < FreeSpace::near_reserve);
    if (space >= FreeSpace::in_reserve) space = judge();
    if (space_.exchange(space) == space && !is_full()) return;
    parts_.completions.post([this, space](StoreListener&) { parts_.report(space); });
}

}  // namespace tandem::storage
