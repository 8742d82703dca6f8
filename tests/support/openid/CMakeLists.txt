set(script ${CMAKE_CURRENT_BINARY_DIR}/provider.mjs)
tandem_bundle(${script} provider.ts --external:node:*)
add_custom_target(openid_script DEPENDS ${script})

tandem_library(openid_provider tandem_support)
add_dependencies(tandem_openid_provider openid_script)
tandem_give_strings(tandem_openid_provider OPENID_SCRIPT="${script}"
                    OPENID_LIBRARY="${PROJECT_SOURCE_DIR}/downloads/openid/node_modules/oidc-provider/lib/index.js")
