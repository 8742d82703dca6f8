#include "control/history/history_keeper.hpp"

#include "base/box_ids.hpp"

namespace tandem {

void HistoryKeeper::tick(const Readings& readings) {
    if (const Duration passed = readings.uptime - latest_.uptime; passed > Duration()) {
        const std::uint64_t events = readings.events_logged - latest_.events_logged;
        events_per_second_ = events * std::chrono::seconds(1) / passed;
    }
    latest_ = readings;
    if (latest_.coordinator == self_) historian_.chart_throughput(readings.now);
    tell();
    save();
}

void HistoryKeeper::record(OperatorAction action) {
    const errand::HistoryNews told{.news = {.actions = {std::move(action)}}};
    historian_.add(told.news);
    for (const BoxId box : box_ids(map_ ? map_->boxes.size() : 0)) {
        if (box != self_ && map_->boxes[box].serves()) links_.send(box, told);
    }
    links_.flush();
    // Even if a save is under way, since that one lacks it.
    disk_.post([this, history = historian_.history()] { file_.save(history); });
}

void HistoryKeeper::on_frame(BoxId from, const errand::TellHistory& told) {
    links_.send(from, historian_.answer(from, told, steady_now()));
}

void HistoryKeeper::on_frame(BoxId /*from*/, const errand::HistoryNews& answer) {
    historian_.on_answer(answer);
}

void HistoryKeeper::on_frame(BoxId from, const errand::TellSymptoms& told) {
    if (const auto kept = symptoms_.answer(told)) links_.send(from, *kept);
}

void HistoryKeeper::tell() {
    if (!latest_.coordinator) return;
    const errand::TellHistory told = historian_.tell(events_per_second_);
    if (latest_.coordinator == self_) return historian_.on_answer(historian_.answer(self_, told, steady_now()));
    links_.send(*latest_.coordinator, told);
    links_.send(*latest_.coordinator, symptoms_.tell());
    links_.flush();
}

void HistoryKeeper::save_at_stop() {
    if (!std::exchange(map_, nullptr)) return;
    file_.save(historian_.history());
    file_.save_symptoms(symptoms_.all());
}

void HistoryKeeper::save() {
    if (is_saving_.exchange(true)) return;
    disk_.post([this, history = historian_.history(), symptoms = symptoms_.all()] {
        file_.save(history);
        file_.save_symptoms(symptoms);
        is_saving_ = false;
    });
}

}  // namespace tandem
