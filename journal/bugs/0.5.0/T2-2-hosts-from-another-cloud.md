# T2-2. Hosts from another cloud closed a healthy store

- **Found by** an outside test of the operator's tools.
- **Seen:** five hosts left a trial cloud as `meshgate join` advises. The real cloud's API then answered 503 and advised a restore, while they forwarded the trial's config.
- **Cause:** a config from another founding was taken for a history that this store had lost.
- **Fix:** an agent says whether its config names another authority than its certificate. If the founding differs too, it is no witness. It discards its config and restarts.
- **Test:** the cases T2-2a and T2-2b, and `an_agent_with_a_new_certificate_is_served_after_a_new_secret_and_no_witness_of_another_cloud`.
- **Cost:** one more field in an agent's hello.
- **Also weighed:** discarding the config at any change of authority. Hosts must forward while the secret is replaced.
