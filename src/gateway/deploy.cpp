#include "gateway/deploy.hpp"

#include <spdlog/spdlog.h>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/routes.hpp"
#include "module/schema/evolution.hpp"

namespace tandem::gateway {
namespace {

constexpr Duration abandoned_after = std::chrono::seconds(3);

using OnEnd = std::function<void(Status status, std::string_view detail)>;

class Rollout : public std::enable_shared_from_this<Rollout> {
public:
    // `map` names the module as deploying.
    Rollout(Services& services, const Map& map, std::string module, OnEnd on_end)
        : services_(services), version_(map.version), module_(std::move(module)), on_end_(std::move(on_end)) {}

    void start() { ask_all(request::Prepare{hash_of_module(module_), version_}, &Rollout::on_prepared); }

private:
    void ask_all(const request::Any& request, void (Rollout::*next)(std::size_t silent)) {
        ask_shards(
            services_.calls(), every_shard(services_.calls()), request,
            [this](ShardId /*shard*/, const answer::Any& answer) {
                if (const auto* refused = std::get_if<answer::Refused>(&answer)) refusal_ = refused->detail;
                const auto* modules = std::get_if<answer::Modules>(&answer);
                if (modules != nullptr && modules->current == hash_of_module(module_)) some_switched_ = true;
            },
            [self = shared_from_this(), next](const std::vector<ShardId>& silent) { (*self.*next)(silent.size()); });
    }

    void on_prepared(std::size_t silent) {
        if (refusal_ && !some_switched_) return end_in_map(false);
        if (refusal_ || silent > 0) return leave_unfinished(silent);
        ask_all(request::Switch{hash_of_module(module_), version_}, &Rollout::on_switched);
    }

    void on_switched(std::size_t silent) {
        if (refusal_ || silent > 0) return leave_unfinished(silent);
        end_in_map(true);
    }

    void leave_unfinished(std::size_t silent) const {
        on_end_(Status::service_unavailable,
                fmt::format("the deploy is not finished, because {}. The cluster keeps trying; see tandem status",
                            refusal_.value_or(fmt::format("{} shards did not answer", silent))));
    }

    void end_in_map(bool switched) {
        auto on_result = [self = shared_from_this(), switched](const ChangeResult& result) {
            if (!switched) return self->on_end_(Status::bad_request, self->refusal_.value_or(""));
            // A refusal means that another gateway has ended the same deploy first.
            const bool unknown = result.kind == ChangeResult::Kind::unknown;
            self->on_end_(unknown ? Status::service_unavailable : Status::ok, result.detail);
        };
        services_.control.change(change::EndDeploy{module_, switched}, services_.back_here<ChangeResult>(on_result));
    }

    Services& services_;
    std::uint64_t version_;
    std::string module_;
    OnEnd on_end_;
    std::optional<std::string> refusal_;
    bool some_switched_ = false;
};

void roll_out(Services& services, const Reply& reply, const std::string& module, const ChangeResult& begun) {
    if (begun.kind != ChangeResult::Kind::made) {
        const bool refused = begun.kind == ChangeResult::Kind::refused;
        return reply.problem(refused ? Status::conflict : Status::service_unavailable, begun.detail);
    }
    const auto on_end = [&services, reply, module](Status status, std::string_view detail) {
        if (status != Status::ok) return reply.problem(status, detail);
        reply.json(fmt::format(R"({{"status":"deployed","module":"{}","shards":{}}})", module, services.config.shards));
    };
    if (const Modules& modules = begun.map->modules; modules.deploying != module) {
        if (modules.current == module) return on_end(Status::ok, {});
        return on_end(Status::conflict, "another deploy came in between: deploy again");
    }
    std::make_shared<Rollout>(services, *begun.map, module, on_end)->start();
}

void begin(Services& services, const Reply& reply, const UploadResult& upload) {
    if (upload.kind != ChangeResult::Kind::made) {
        const bool refused = upload.kind == ChangeResult::Kind::refused;
        return reply.problem(refused ? Status::bad_request : Status::service_unavailable, upload.detail);
    }
    // The shards check this too, but every box keeps a module for good once the map has named it.
    if (const schema::Schema* running = services.catalog.current()) {
        if (const auto problem = schema::check_upgrade(*running, schema::Schema(upload.module->description))) {
            return reply.problem(Status::bad_request, *problem);
        }
    }
    const std::string& module = upload.module->name;
    const auto on_begun = [&services, reply, module](const ChangeResult& begun) {
        roll_out(services, reply, module, begun);
    };
    services.control.change(change::BeginDeploy{module}, services.back_here<ChangeResult>(on_begun));
}

}  // namespace

void post_deploy(Exchange& exchange) {
    Services& services = exchange.services;
    const auto on_upload = [&services, reply = exchange.reply](const UploadResult& upload) {
        begin(services, reply, upload);
    };
    services.control.upload_module(std::move(exchange.body), services.back_here<UploadResult>(on_upload));
}

void DeployFinisher::tick() {
    const Map& map = services_.map();
    if (map.modules.deploying != watched_) {
        watched_ = map.modules.deploying;
        due_ = services_.now() + abandoned_after;
    }
    if (watched_.empty() || running_ || services_.now() < due_ || !services_.is_serving()) return;
    if (std::ranges::find_if(map.boxes, &Box::serves) - map.boxes.begin() != services_.config.self) return;
    spdlog::info("finishing the deploy of module {}", watched_);
    running_ = true;
    std::make_shared<Rollout>(services_, map, watched_, [this](Status status, std::string_view detail) {
        if (status != Status::ok) spdlog::warn("deploy: {}", detail);
        running_ = false;
        due_ = services_.now() + abandoned_after;
    })->start();
}

}  // namespace tandem::gateway
