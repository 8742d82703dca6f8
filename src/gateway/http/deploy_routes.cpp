// Deploys and rollbacks over HTTP. gateway/dispatch/deployer.hpp carries them out.
#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "base/protocol_11.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "module/numbered_enums.hpp"
#include "module/schema/call_names.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/script_precautions.hpp"
#include "module/stored_file.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

DeployOrder order_in(const Exchange& exchange) {
    const Target& target = exchange.target;
    constexpr std::size_t most_drop_bytes = 4096;  // They go into the map.
    const std::string drops = target.text("drop").value_or("");
    if (drops.size() > most_drop_bytes) throw Refusal(fmt::format("drop: at most {} bytes", most_drop_bytes));
    DeployOrder order{.only_check = target.flag("check").value_or(false), .consent = exchange.reply.consent()};
    order.shared_objects = target.flag("shared_objects").value_or(false);
    order.same_numbers = target.flag("same_numbers").value_or(false);
    if (!order.only_check) require_version_of_code(exchange);
    if (!drops.empty()) boost::split(order.drops, drops, [](char letter) { return letter == ','; });
    return order;
}

Status status_of(DeployResult::Kind kind) {
    if (kind == DeployResult::Kind::refused) return Status::bad_request;
    return kind == DeployResult::Kind::conflict ? Status::conflict : Status::service_unavailable;
}

// It reads files, and so is not for the gateway's thread.
DeployResult check_enums(const StoredModule& running, const StoredModule& next, schema::Drops drops) {
    const schema::Schema from(running.description);
    const schema::Schema to(next.description);
    if (!stores_enums(from) && !stores_enums(to)) return {};
    const std::optional<std::string> earlier = read_stored_module(running.file.parent_path(), running.name);
    const std::optional<std::string> later = read_stored_module(next.file.parent_path(), next.name);
    if (!earlier || !later) {
        return {DeployResult::Kind::unknown,
                fmt::format("this box lacks the module {}", (earlier ? next : running).name)};
    }
    schema::Problem problem = check_far_enumerators({*earlier, from}, {*later, to}, drops);
    if (!problem && from.is_of_0_4()) problem = check_enums_of_0_4(*earlier, to);
    if (!problem && to.is_of_0_4()) problem = check_enums_of_0_4(*later, from);
    return problem ? DeployResult{DeployResult::Kind::refused, *problem} : DeployResult{};
}

// Likewise, since it may read every description.
DeployResult check_descriptions(const StoredModule& running, const StoredModule& next, schema::Drops drops,
                                const std::vector<StoredModulePtr>& known, const std::vector<std::string>& served) {
    std::vector<ByteView> ran;
    for (const StoredModulePtr& module : known) {
        if (module) ran.emplace_back(module->description);
    }
    const schema::Problem problem = schema::check_precautions(
        {schema::Schema(running.description), schema::Schema(next.description), drops, ran, served});
    return problem ? DeployResult{DeployResult::Kind::refused, *problem} : check_enums(running, next, drops);
}

schema::Problem check_new_requests(const StoredModulePtr& running, const StoredModule& next) {
    const std::shared_ptr<const schema::Schema> from = running ? schema::shared_schema(running->description) : nullptr;
    return check_new_requests_are_named(from.get(), schema::Schema(next.description));
}

schema::Problem check_confirmed(const StoredModule& running, const StoredModule& next, const DeployOrder& order) {
    return check_confirmations(schema::Schema(running.description), schema::Schema(next.description),
                               {order.shared_objects, order.same_numbers});
}

bool ends_asks(const StoredModule& module) {
    const schema::Schema schema(module.description);
    return std::ranges::count(schema.remarks(), description::remark::ends_asks, &description::Part::name) != 0;
}

void deploy(Services& services, const Reply& reply, DeployOrder order, const StoredModulePtr& next,
            ModuleOrigin origin = ModuleOrigin::user) {
    order.module = next->name;
    const Modules& modules = services.map().modules;
    // Deploying the current module again assumes nothing, and is how shards that run another are mended.
    if (next->name != modules.current) order.assumes = modules;
    const StoredModulePtr running =
        services.control.module(modules.deploying.empty() ? modules.current : modules.deploying);
    if (services.map().protocol < since::ended_asks && ends_asks(*next)) {
        return reply.problem(Status::bad_request,
                             "the module uses end_ask or a signal, which boxes of 0.6.1 could not run. Run `tandem "
                             "upgrade` first");
    }
    // Going back to a module, or restoring one, must always be possible.
    const bool is_new = origin == ModuleOrigin::user && std::ranges::count(modules.known, next->name) == 0;
    if (const schema::Problem problem = is_new ? check_new_requests(running, *next) : std::nullopt)
        return reply.problem(Status::bad_request, *problem);
    if (const schema::Problem problem = running && is_new ? check_confirmed(*running, *next, order) : std::nullopt)
        return reply.problem(Status::bad_request, *problem);
    if (running)
        order.drops =
            with_unused_notes(schema::Schema(running->description), schema::Schema(next->description), order.drops);
    std::vector<std::string> changes;
    if (running)
        changes = schema::list_changes(schema::Schema(running->description), schema::Schema(next->description));
    const json::object success{{"status", order.only_check ? "checked" : "deployed"},
                               {"module", next->name},
                               {"shards", services.calls().shard_count()},
                               {"changes", json::value_from(changes)}};
    const auto answer = [&services, reply, success, began = modules.began](const DeployResult& result) {
        if (result.kind == DeployResult::Kind::outdated && services.map().modules.began != began)
            return reply.problem(Status::conflict, "another deploy came in between; try again");
        if (result.kind == DeployResult::Kind::done) return reply.json(json::serialize(success));
        reply.problem(status_of(result.kind), result.detail);
    };
    std::vector<StoredModulePtr> known;
    known.reserve(modules.known.size());
    for (const std::string& name : modules.known) {
        if (std::ranges::count(services.map().since_10().modules_before_restore, name) == 0)
            known.push_back(services.control.module(name));
    }
    std::vector<std::string> served;
    std::ranges::transform(services.map().later.since_9.services, std::back_inserter(served), &ServicePlace::name);
    services.offload([&services, order, running, next, answer, origin, known, served] {
        const DeployResult result = running && origin == ModuleOrigin::user
                                        ? check_descriptions(*running, *next, order.drops, known, served)
                                        : DeployResult{};
        services.post([&services, order, answer, result] {
            result.kind == DeployResult::Kind::done ? services.deployer.deploy(order, answer) : answer(result);
        });
    });
}

}  // namespace

void require_version_of_code(const Exchange& exchange) {
    exchange.reply.require_version(exchange.services.version_for(change::BeginDeploy{}));
}

void deploy_file(Services& services, const Reply& reply, const DeployOrder& order, std::string file,
                 ModuleOrigin origin) {
    const auto on_upload = [&services, reply, order, origin](const UploadResult& upload) {
        if (upload.module) return deploy(services, reply, order, upload.module, origin);
        const bool refused = upload.kind == ChangeResult::Kind::refused;
        reply.problem(refused ? Status::bad_request : Status::service_unavailable, upload.detail);
    };
    services.control.upload_module(std::move(file), origin, services.back_here<UploadResult>(on_upload));
}

void post_deploy(Exchange& exchange) {
    const DeployOrder order = order_in(exchange);
    deploy_file(exchange.services, exchange.reply, order, std::move(exchange.body), ModuleOrigin::user);
}

void post_rollback(Exchange& exchange) {
    const Modules& modules = exchange.services.map().modules;
    const std::optional<std::string> named = exchange.target.text("to");
    if (!named && !modules.deploying.empty()) {
        throw Refusal("a deploy is under way; try again when it has ended", Status::service_unavailable);
    }
    const std::string name = named.value_or(modules.previous);
    if (std::ranges::count(modules.known, name) == 0) {
        throw Refusal(named ? fmt::format("to: the cluster has never run a module {}", excerpt(name))
                            : "the cluster knows of no module before this one. Deploy the earlier file",
                      Status::not_found);
    }
    const StoredModulePtr module = exchange.services.control.module(name);
    if (!module) throw Refusal(fmt::format("this box lacks the module {}", name), Status::service_unavailable);
    const DeployOrder order = order_in(exchange);
    const bool goes_forward =
        std::ranges::find(modules.known, name) > std::ranges::find(modules.known, modules.current);
    if (goes_forward && !named && !order.only_check) {
        throw Refusal(fmt::format("the module before this one is the newer, so this may be a repeat of a rollback. To "
                                  "go back to it, add to={}",
                                  name),
                      Status::precondition_required);
    }
    deploy(exchange.services, exchange.reply, order, module);
}

}  // namespace tandem::gateway
