// `tandem migrate`.
#include <fmt/format.h>

#include <boost/json.hpp>
#include <list>
#include <thread>

#include "tools/cli/migration/box_migration.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using Migrations = std::list<BoxMigration>;

bool has_old_data(const BoxMigration& box) {
    return box.old_data().has_value();
}

void run_previous_release(Migrations& boxes, bool is_quiet) {
    for (BoxMigration& box : boxes) box.start();
    for (std::string told;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
        std::optional<std::string> first_wait;
        for (BoxMigration& box : boxes) {
            if (std::optional<std::string> wait = box.step(); !first_wait) first_wait = std::move(wait);
        }
        if (!first_wait) break;
        if (std::exchange(told, *first_wait) != told && !is_quiet) say("Migrating: {}.", told);
    }
    for (BoxMigration& box : boxes) box.ask_to_stop();
    for (BoxMigration& box : boxes) box.await_stop();
}

void migrate_boxes(Migrations& boxes, bool may_others_need_them, const SessionOptions& session) {
    // One run is enough, unless the erasures that a box found on its return were made before the upgrade.
    constexpr int most_runs = 2;
    const bool had_old_data = std::ranges::any_of(boxes, has_old_data);
    bool is_run_due = had_old_data || may_others_need_them;
    for (int run = 0; is_run_due && run < most_runs; ++run) {
        run_previous_release(boxes, session.json);
        is_run_due = std::ranges::any_of(boxes, has_old_data);
    }
    for (const BoxMigration& box : boxes) {
        if (const std::optional<std::string>& found = box.old_data())
            throw std::runtime_error(fmt::format("the folder of {} is not migrated: {}", box.name(), *found));
    }
    if (session.json) return say_json({{"status", "migrated"}, {"had_old_data", had_old_data}});
    say("{} Tandem {} can open the data.", had_old_data ? "Migrated." : "Nothing was left to migrate.",
        program_version());
}

}  // namespace

void migrate_box(const BoxToMigrate& box, const SessionOptions& session) {
    Migrations boxes;
    const BoxMigration& own = boxes.emplace_back(box, session);
    migrate_boxes(boxes, own.may_be_needed(), session);
}

void migrate_folder(const ClusterFolder& folder, const SessionOptions& session) {
    if (!folder.holds_cluster()) throw std::runtime_error(fmt::format("{} holds no cluster", folder.path().string()));
    SessionOptions own_session = session;
    own_session.cluster_file = folder.cluster_file();
    Migrations boxes;
    bool has_data = false;
    for (const BoxConfig& config : folder.load_configs()) {
        const std::string& name = config.boxes.at(config.self).name;
        has_data = has_data || std::filesystem::exists(folder.data(name));
        boxes.emplace_back(
            BoxToMigrate{folder.config(name), folder.data(name), {"--allow-volatile-data"}, folder.log(name)},
            own_session);
    }
    if (!has_data) {
        throw std::runtime_error(fmt::format(
            "{} has no box's data. If the boxes run elsewhere, run `tandem migrate --config FILE --data PATH` on each",
            folder.path().string()));
    }
    migrate_boxes(boxes, /*may_others_need_them=*/false, session);
}

}  // namespace tandem::cli
