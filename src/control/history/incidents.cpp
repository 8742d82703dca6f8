#include "control/history/incidents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "control/history/milestone_json.hpp"
#include "module/schema/utf8.hpp"

namespace tandem {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration same_wait = 1s;  // Boxes note a few times a second whether they serve.

// A client whose request was waiting as the outage began waits on through it, and then for its shard to start.
Incident outage_between(WallTime from, WallTime to, const std::vector<Period>& waits) {
    WallTime first = from;
    WallTime last = to;
    for (const Period& wait : waits) {
        if (wait.to < from - same_wait || wait.from > to + same_wait) continue;
        if (wait.from < from) first = std::min(first, std::max(wait.from, std::min(wait.to, from) - wait.longest_wait));
        if (wait.to > to) last = std::max(last, std::min(wait.to, std::max(wait.from, to) + wait.longest_wait));
    }
    return {.from = first, .to = last, .longest_wait = last - first, .outage = to - from};
}

std::string in_words(Duration length) {
    return length < 1s ? fmt::format("{} ms", length / 1ms) : fmt::format("{:.1f} s", length / 1.0s);
}

// A sentence, or nothing if there are no boxes.
std::string say_of_boxes(const std::vector<std::string>& boxes, std::string_view what) {
    constexpr std::size_t most_named = 5;
    if (boxes.empty()) return {};
    if (boxes.size() > most_named) return fmt::format("{} boxes were {}. ", boxes.size(), what);
    return fmt::format("{} {} {}. ", fmt::join(boxes, ", "), boxes.size() > 1 ? "were" : "was", what);
}

std::string say_of_clients(const Incident& incident) {
    const Duration length = std::max(incident.to - incident.from, incident.longest_wait);
    const bool outlasts_its_waits = length > incident.longest_wait + same_incident;
    if (incident.turned_away && outlasts_its_waits) {
        return fmt::format(
            "It lasted {0}. Inputs were turned away, so a client that kept trying waited up to {0}, and up to {1} for "
            "one answer.",
            in_words(length), in_words(incident.longest_wait));
    }
    if (incident.longest_wait < 1ms)
        return incident.turned_away ? "Inputs were turned away." : "No request was kept waiting.";
    std::string words = fmt::format("Clients waited up to {}{}.", in_words(incident.longest_wait),
                                    incident.turned_away ? ", and inputs were turned away" : "");
    if (outlasts_its_waits && incident.longest_wait >= long_wait)
        words += fmt::format(" It lasted {}.", in_words(length));
    return words;
}

std::string in_words(const Incident& incident) {
    return (incident.outage > 0s ? fmt::format("No box served for {}. ", in_words(incident.outage)) : "") +
           say_of_boxes(incident.unheard, "not heard") + say_of_boxes(incident.boxes, "taken out") +
           say_of_clients(incident);
}

// A box that was cut off alone missed all the others, so the one that missed the fewest knows best.
std::vector<std::string> unheard_between(WallTime from, WallTime to, const std::vector<Absence>& absences) {
    std::vector<std::string> fewest;
    for (const Absence& absence : absences) {
        if (absence.at < from - same_wait || absence.at > to) continue;
        if (fewest.empty() || absence.boxes.size() < fewest.size()) fewest = absence.boxes;
    }
    return fewest;
}

void add_new_names(std::vector<std::string>& names, const std::vector<std::string>& more) {
    for (const std::string& name : more) {
        if (std::ranges::count(names, name) == 0) names.push_back(name);
    }
}

json::object to_json(const Incident& incident) {
    return {{"at_ms", unix_ms(incident.from)},
            {"until_ms", unix_ms(incident.to)},
            {"longest_wait_ms", incident.longest_wait / 1ms},
            {"outage_ms", incident.outage / 1ms},
            {"boxes", json::value_from(incident.boxes)},
            {"unheard", json::value_from(incident.unheard)},
            {"turned_away", incident.turned_away},
            {"text", in_words(incident)}};
}

json::object to_json(const OperatorAction& action) {
    return {{"at_ms", unix_ms(action.at)},
            {"token", action.token},
            {"box", action.box},
            {"request", schema::with_stray_bytes_escaped(action.request)},
            {"status", action.status}};
}

json::object to_json(const ChartSample& sample) {
    return {{"at_ms", unix_ms(sample.at)},
            {"events_per_second", sample.rates / std::max<std::uint64_t>(sample.readings, 1)},
            {"longest_wait_ms", sample.longest_wait / 1ms}};
}

// Nobody may have been running to chart an outage, so its wait is drawn in afterwards.
std::vector<ChartSample> chart_of(const ClusterHistory& history, const std::vector<Incident>& incidents,
                                  Duration step) {
    ClusterHistory charted{.fine = history.fine, .coarse = history.coarse};
    ClusterHistory outages;
    for (const Incident& incident : incidents) {
        if (incident.outage == 0s) continue;
        const WallTime at = incident.to - incident.to.time_since_epoch() % step;
        outages.coarse.push_back({.at = at, .longest_wait = incident.longest_wait});
    }
    if (step == ClusterHistory::fine_step) std::swap(outages.fine, outages.coarse);
    charted.merge(outages);
    return step == ClusterHistory::fine_step ? charted.fine : charted.coarse;
}

template <class Entry>
json::array list_since(WallTime since, const std::vector<Entry>& entries, WallTime Entry::*end) {
    json::array listed;
    for (const Entry& entry : entries) {
        if (entry.*end >= since) listed.push_back(to_json(entry));
    }
    return listed;
}

}  // namespace

std::vector<Incident> incidents_in(const ClusterHistory& history, const Symptoms& symptoms) {
    std::vector<Incident> parts;
    for (std::size_t next = 1; next < history.served.size(); ++next) {
        const WallTime from = history.served[next - 1].to;
        const WallTime to = history.served[next].from;
        // A shorter gap may only lie between the last note of a box that died and the first note of another.
        if (to - from < long_wait) continue;
        parts.push_back(outage_between(from, to, history.waits));
        parts.back().unheard = unheard_between(from, to, symptoms.absences);
    }
    for (const Period& period : symptoms.turned_away)
        parts.push_back({.from = period.from, .to = period.to, .turned_away = true});
    for (const Period& wait : history.waits) parts.push_back({wait.from, wait.to, wait.longest_wait});
    for (const Milestone& milestone : history.milestones) {
        if (milestone.kind == "failover") parts.push_back({milestone.at, milestone.at, {}, {}, {milestone.box}});
    }
    std::ranges::stable_sort(parts, {}, &Incident::from);

    std::vector<Incident> incidents;
    for (const Incident& part : parts) {
        if (incidents.empty() || part.from > incidents.back().to + same_incident)
            incidents.push_back({part.from, part.to});
        Incident& whole = incidents.back();
        whole.to = std::max(whole.to, part.to);
        whole.longest_wait = std::max(whole.longest_wait, part.longest_wait);
        whole.outage += part.outage;
        whole.turned_away |= part.turned_away;
        add_new_names(whole.boxes, part.boxes);
        add_new_names(whole.unheard, part.unheard);
    }
    std::erase_if(incidents, [](const Incident& each) {
        return each.boxes.empty() && each.outage == 0s && each.longest_wait < long_wait && !each.turned_away;
    });
    return incidents;
}

std::string history_json(const ClusterHistory& history, WallTime since, WallTime now, const Symptoms& symptoms) {
    const std::vector<Incident> incidents = incidents_in(history, symptoms);
    const Duration step =
        now - since <= ClusterHistory::fine_span + 1min ? ClusterHistory::fine_step : ClusterHistory::coarse_step;
    return json::serialize(
        json::object{{"now_ms", unix_ms(now)},
                     {"incidents", list_since(since, incidents, &Incident::to)},
                     {"actions", list_since(since, history.actions, &OperatorAction::at)},
                     {"timeline", list_since(since, history.milestones, &Milestone::at)},
                     {"step_ms", step / 1ms},
                     {"samples", list_since(since, chart_of(history, incidents, step), &ChartSample::at)}});
}

}  // namespace tandem
