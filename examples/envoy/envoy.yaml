# Routes port 8080 to the nearest instances of the app that the Host header names, found by xDS.
# The agent runs with --xds-addr 127.0.0.1:18000. Start with: envoy -c envoy.yaml
# Then: curl -H 'Host: checkout' http://127.0.0.1:8080/

node:
  id: envoy
  cluster: zroute-example
  # The apps that become clusters. Without this key every app does, up to 10,000.
  metadata:
    zroute.apps: [checkout]

dynamic_resources:
  ads_config:
    api_type: GRPC
    transport_api_version: V3
    set_node_on_first_message_only: true
    grpc_services:
      - envoy_grpc:
          cluster_name: zroute_agent
          # By default Envoy waits up to 30 s to reconnect after an agent restart, and misses stops meanwhile.
          retry_policy:
            retry_back_off: { base_interval: 0.1s, max_interval: 0.5s }
  cds_config:
    resource_api_version: V3
    ads: {}

static_resources:
  listeners:
    - address:
        socket_address: { address: 127.0.0.1, port_value: 8080 }
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: ingress
                strip_any_host_port: true
                route_config:
                  virtual_hosts:
                    - name: apps
                      domains: ["*"]
                      routes:
                        - match:
                            prefix: /
                            # Only app names match, so that no request reaches the cluster zroute_agent.
                            headers:
                              - name: ":authority"
                                string_match:
                                  safe_regex: { regex: "[a-z0-9-]+" }
                          # Envoy retries a request only while it has buffered the whole body, by default up to 1 MiB.
                          request_body_buffer_limit: 67108864
                          route:
                            cluster_header: ":authority"
                            # Sends the request to another instance after a failed connection, and to the next
                            # region after every two attempts.
                            retry_policy:
                              retry_on: connect-failure
                              num_retries: 30
                              retry_back_off: { base_interval: 0.005s, max_interval: 0.025s }
                              retry_priority:
                                name: envoy.retry_priorities.previous_priorities
                                typed_config:
                                  "@type": type.googleapis.com/envoy.extensions.retry.priority.previous_priorities.v3.PreviousPrioritiesConfig
                                  update_frequency: 2
                              # High enough to find an instance with a small share of the weight.
                              host_selection_retry_max_attempts: 1000
                              retry_host_predicate:
                                - name: envoy.retry_host_predicates.previous_hosts
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                http_filters:
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
  clusters:
    - name: zroute_agent
      connect_timeout: 1s
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config:
            http2_protocol_options: {}
      load_assignment:
        cluster_name: zroute_agent
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: { address: 127.0.0.1, port_value: 18000 }
