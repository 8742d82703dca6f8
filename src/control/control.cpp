#include "control/control.hpp"

#include "control/plane.hpp"

namespace tandem {

Control::Control(const BoxConfig& config, const std::filesystem::path& data, net::Listener& listener)
    : plane_(std::make_unique<Plane>(config, data, listener)) {}

Control::~Control() = default;

void Control::start(std::function<void(MapPtr)> on_map) {
    plane_->start(std::move(on_map));
}

void Control::stop() {
    plane_->stop();
}

std::uint64_t Control::incarnation() const {
    return plane_->incarnation();
}

ClockReading Control::read_clock() const {
    return plane_->read_clock();
}

WallTime Control::now() const {
    return plane_->now();
}

bool Control::in_touch() const {
    return plane_->in_touch();
}

MapPtr Control::last_known_map() const {
    return plane_->last_known_map();
}

void Control::ping(BoxId box, Instant stamp) {
    plane_->ping(box, stamp);
}

Instant Control::answered_ping(BoxId box) const {
    return plane_->answered_ping(box);
}

void Control::report(LaneId lane, LaneReport report) {
    plane_->report(lane, std::move(report));
}

void Control::report(LaneId lane, LoadFigures load, std::vector<pid_t> threads) {
    plane_->errands().report(lane, std::move(load), std::move(threads));
}

bool Control::is_watched() const {
    return plane_->errands().is_watched();
}

void Control::note_shards_time(WallTime time) {
    plane_->note_shards_time(time);
}

void Control::report(LaneId lane, LaneFigures figures) {
    plane_->errands().report(lane, std::move(figures));
}

void Control::report(LaneId lane, const ClientWaits& waits) {
    plane_->errands().report(lane, waits);
}

const std::filesystem::path& Control::module_folder() const {
    return plane_->modules().folder();
}

StoredModulePtr Control::module(const std::string& name) const {
    return plane_->modules().find(name);
}

WorkBook& Control::work() const {
    return plane_->errands().work();
}

void Control::raise_alert(std::string text) {
    plane_->errands().raise_alert(std::move(text));
}

void Control::upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done) {
    plane_->errands().upload_module(std::move(bytes), origin, std::move(done));
}

void Control::change(change::Any change, std::function<void(ChangeResult)> done, ChangeTerms terms) {
    plane_->change(std::move(change), std::move(done), std::move(terms));
}

void Control::status(std::function<void(std::string)> done) {
    plane_->status(std::move(done));
}

void Control::record(OperatorAction action, std::function<void()> done) {
    plane_->errands().record(std::move(action), std::move(done));
}

void Control::note_backup(LastBackup backup) {
    plane_->errands().note_backup(backup);
}

void Control::history(WallTime since, std::function<void(std::string)> done) {
    plane_->errands().history(since, std::move(done));
}

void Control::gather_erasures(std::uint64_t map_version, OnErasures done) {
    plane_->errands().gather_erasures(map_version, std::move(done));
}

void Control::gather_erasures_since(std::uint64_t map_version, OnErasures done) {
    plane_->errands().gather_erasures_since(map_version, std::move(done));
}

void Control::inherit_erasures(std::vector<LedgerEntry> entries, std::function<void()> done) {
    plane_->errands().inherit_erasures(std::move(entries), std::move(done));
}

void Control::drain(Duration patience, std::function<void()> done) {
    plane_->drain(patience, std::move(done));
}

}  // namespace tandem
