#include "replication/repair/own_disk.hpp"

#include "replication/context.hpp"

namespace tandem {
namespace {

// A witness may be dead, and only three bad disks at once make its word matter.
constexpr std::chrono::seconds patience{2};

}  // namespace

void OwnDisk::follow(const std::set<BoxId>& witnesses) {
    patient_until_ = patient_until_.value_or(lane_.now + patience);
    awaited_.clear();
    for (const BoxId box : witnesses) {
        if (box != lane_.self.box && !answers_.contains(box) && lane_.map->boxes[box].state != BoxState::removed)
            awaited_.insert(box);
    }
    ask_if_due();
}

void OwnDisk::ask_if_due() {
    if (awaited_.empty() || lane_.now < ask_at_) return;
    ask_at_ = lane_.now + lane_.tuning.idle_heartbeat;
    for (const BoxId box : awaited_) {
        if (!is_checked() || lane_.map->boxes[box].serves()) lane_.send(box, peer::AskAgeSeen{});
    }
}

bool OwnDisk::on(BoxId from, const peer::AgeSeen& seen) {
    if (awaited_.erase(from) == 0) return false;
    answers_[from] = seen.age;
    if (seen.age <= std::max(greatest_seen_, lane_.store.age().at_start)) return false;
    greatest_seen_ = seen.age;
    return true;
}

DiskAge OwnDisk::age_to_tell(BoxId box) const {
    const auto answer = answers_.find(box);
    const DiskAge age = lane_.store.age();
    // A lower age would make the witness forget, before this disk has recorded its loss.
    return answer != answers_.end() && age.now >= answer->second ? age : DiskAge{};
}

bool OwnDisk::is_checked() const {
    return awaited_.empty() || lane_.now >= patient_until_;
}

}  // namespace tandem
