#include "io/storage/disk_guest.hpp"

#include <fcntl.h>

#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

// The probes so learn the disk's usual time with this program at work, and a disk that it has to itself stays busy.
constexpr std::uint64_t bytes_before_probing = std::uint64_t{64} << 20U;
constexpr std::chrono::milliseconds between_probes{10};
constexpr std::chrono::seconds probing_outlasts_writing{1};

}  // namespace

void DiskGuest::await_turn(std::uint64_t bytes) {
    const std::lock_guard lock(turns_);
    bytes_so_far_ += bytes;
    if (bytes_so_far_ < bytes_before_probing) return;
    os::Worker& prober = prober_ ? *prober_ : prober_.emplace("disk-probe");
    for (Duration rest{};; std::this_thread::sleep_for(rest)) {
        probe_until_ = steady_now() + probing_outlasts_writing;
        if (!is_probing_.exchange(true)) prober.post([this, &prober] { probe(prober); });
        rest = slack_.rest_before_piece(Urgency::repair, steady_now());
        if (rest == Duration{}) return slack_.note_piece(bytes);
    }
}

void DiskGuest::probe(os::Worker& prober) {
    Pages page;
    page.append("?");
    page.pad();
    slack_.begin_write(steady_now());
    try {
        if (!file_) file_ = direct({folder_, O_TMPFILE | O_WRONLY | O_DSYNC});
        file_->write_at(0, page.view());
        file_->write_at(0, page.view());  // A journal's write is followed by its mark's.
    } catch (const std::system_error&) {
        file_.reset();  // The disk then seems quick. If it is failing, the program's own writes will say so.
    }
    slack_.end_write(0, steady_now());
    if (steady_now() < probe_until_.load())
        return prober.post_after(between_probes, [this, &prober] { probe(prober); });
    is_probing_ = false;
}

}  // namespace tandem::storage
