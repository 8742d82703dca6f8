#include "control/history/history_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "base/os/file.hpp"
#include "base/wire.hpp"

namespace tandem {
namespace {

constexpr std::uint64_t format = 1;  // It seeds the checksum, so a file of another format reads as damaged.

struct Sealed {
    wire::Fixed64 checksum{};
    ByteView history;
};

template <class Record>
std::string sealed(const Record& history) {
    const std::string bytes = wire::encode(history);
    return wire::encode(Sealed{wire::Fixed64{hash64(bytes, format)}, bytes});
}

template <class Record>
Record read_sealed(const std::filesystem::path& file) {
    try {
        if (!std::filesystem::exists(file)) return {};
        const std::string bytes = os::read_file(file);
        if (bytes.empty()) return {};  // The latest seconds are not synced, so a power cut may leave only the name.
        const auto found = wire::Reader(bytes).get<Sealed>();
        if (found.checksum == wire::Fixed64{hash64(found.history, format)}) {
            return wire::decode<Record>(found.history).value_or(Record{});
        }
        spdlog::warn("{} is damaged; this box takes the history from the others", file.native());
    } catch (const std::system_error& error) {
        spdlog::warn("{}; this box takes the history from the others", error.what());
    }
    return {};
}

std::vector<ChartSample> last_minute_of(const std::vector<ChartSample>& samples, Duration step) {
    const auto count = std::min<std::ptrdiff_t>(std::ssize(samples), std::chrono::minutes(1) / step + 1);
    return {samples.end() - count, samples.end()};
}

}  // namespace

ClusterHistory HistoryFile::load() const {
    ClusterHistory history;
    history.merge(read_sealed<ClusterHistory>(whole_));
    history.merge(read_sealed<ClusterHistory>(latest_));
    return history;
}

void HistoryFile::save(const ClusterHistory& history) {
    if (history.served.empty() && history.actions == saved_.actions) return;
    const bool has_news = history.milestones != saved_.milestones || history.actions != saved_.actions ||
                          history.waits != saved_.waits || history.served.size() != saved_.served.size();
    try {
        if (has_news || steady_now() - saved_at_ >= std::chrono::minutes(1)) {
            os::replace_file(whole_, sealed(history));
            saved_ = history;
            saved_at_ = steady_now();
        } else {
            os::File(latest_, O_WRONLY | O_CREAT)
                .write_at(
                    0, sealed(ClusterHistory{.served = {history.served.back()},
                                             .fine = last_minute_of(history.fine, ClusterHistory::fine_step),
                                             .coarse = last_minute_of(history.coarse, ClusterHistory::coarse_step)}));
        }
        has_failed_ = false;
    } catch (const std::system_error& error) {
        note_failure(error);
    }
}

Symptoms HistoryFile::load_symptoms() {
    saved_symptoms_.merge(read_sealed<Symptoms>(symptoms_));
    return saved_symptoms_;
}

void HistoryFile::save_symptoms(const Symptoms& symptoms) {
    if (symptoms == saved_symptoms_) return;
    try {
        os::replace_file(symptoms_, sealed(symptoms));
        saved_symptoms_ = symptoms;
    } catch (const std::system_error& error) {
        note_failure(error);
    }
}

void HistoryFile::note_failure(const std::system_error& error) {
    if (!std::exchange(has_failed_, true)) spdlog::warn("the history is not being saved: {}", error.what());
}

}  // namespace tandem
