components:
  schemas:
    Alert:
      additionalProperties: false
      properties:
        above_mps:
          description: Fire when the percentile or the mean is surely above this.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        above_share:
          description: Fire when that share is surely above this.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        above_share_of_limit:
          description: "In place of above_mps: this share of the query's limit_mps, such as 1.2."
          exclusiveMinimum: 0
          format: double
          maximum: 5
          type:
            - number
            - "null"
        below_mps:
          description: Fire when the percentile or the mean is surely below this. Give this or above_mps.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        below_share:
          description: Fire when that share is surely below this. Give this or above_share.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        below_share_of_limit:
          description: "In place of below_mps: this share of the query's limit_mps, such as 0.4. A street without one takes the lowest limit that its kind of road usually has."
          exclusiveMinimum: 0
          format: double
          maximum: 5
          type:
            - number
            - "null"
        below_share_of_usual:
          description: "In place of below_mps: this share of the same figure in the same hour of the last 14 days, on working days or on weekends. With bottleneck: a segment is slow only below this share of its usual mean too. A place with under 20 such readings has no usual speed: a bottleneck there goes by the limit, and another rule gives no verdict. The rule may watch 50,000 places, and lacks data while history cannot be read."
          exclusiveMinimum: 0
          format: double
          maximum: 1
          type:
            - number
            - "null"
        bottleneck:
          description: "With a query on a network: fire once for each bottleneck, in place of a speed of each segment."
          type:
            - boolean
            - "null"
        by_time:
          description: "With mean: count each reading once, whatever the query's weight, as the ranking does. By distance, a few fast vehicles outweigh a queue."
          type:
            - boolean
            - "null"
        created_ms:
          description: When the rule was made.
          format: int64
          type: integer
        cutoff_ms:
          description: "When pending or firing: the cut-off of the newest window that was beyond the threshold."
          format: int64
          type:
            - integer
            - "null"
        delivery_error:
          description: Why the last call of the webhook failed, if it did.
          type:
            - string
            - "null"
        hold_s:
          description: "How long the breach, or a lack of data, must last. For slow traffic it goes by the readings: the alert needs a reading that is so much newer than those that began the breach, and can fire one refresh later. A lack of data must last at least 10 s."
          format: int64
          maximum: 86400
          minimum: 0
          type:
            - integer
            - "null"
        id:
          description: The rule's id.
          type: string
        labels:
          additionalProperties:
            type: string
          description: Added to each alert, for routing, beside the query's own.
          maxProperties: 32
          type:
            - object
            - "null"
        matches:
          anyOf:
            - $ref: "#/components/schemas/Matches"
            - type: "null"
          description: "With a selector or a network: how many queries and segments are in each state. One counts from its first window."
        mean:
          description: Evaluate the mean in place of a percentile.
          type:
            - boolean
            - "null"
        min_length_m:
          description: "With bottleneck: only once its queue is so long."
          format: double
          maximum: 1000000
          minimum: 0
          type:
            - number
            - "null"
        owner:
          description: The name of the token that made it, unless that is the root token. Only it and administrators are shown the webhook.
          type:
            - string
            - "null"
        quantile:
          description: One of the query's quantiles, unless the rule is on the mean or on a share.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        queries:
          description: "With a selector or a network, when one rule is asked for: those that fire, are pending, or have no data or verdict, in that order."
          items:
            $ref: "#/components/schemas/Match"
          type:
            - array
            - "null"
        query:
          description: Give this or selector. For a query on a network, each segment has its own state and alerts, and a selector may choose among them.
          maxLength: 200
          minLength: 1
          type:
            - string
            - "null"
        report_s:
          description: The longest time between a vehicle's reports. A silence of over twice that, and over 5 s, starts a jam's hold time again. It is at most the query's window, which is the default. Without it, vehicles that report less often than every two windows are missed.
          format: int64
          maximum: 3600
          minimum: 0
          type:
            - integer
            - "null"
        segments:
          description: "With a query on a network: watch only the segments with these ids. By default all that the selector matches, or all."
          items:
            type: string
          maxItems: 1000
          type:
            - array
            - "null"
        selector:
          description: Watch every query and segment whose labels match, later ones too. Each has its own state and alerts. A match that is mixed, or lacks the rule's percentile or threshold, has no_verdict. A cluster may have 100 such rules, with two million matches in all.
          maxLength: 1000
          type:
            - string
            - "null"
        since_ms:
          description: "When pending, firing or without data: the end of the first window that was so, plus its query's wait for late readings."
          format: int64
          type:
            - integer
            - "null"
        state:
          description: "With a selector: the first in matches that any query has, or no_data if none has any."
          enum:
            - normal
            - pending
            - firing
            - no_traffic
            - no_data
            - no_verdict
          type: string
        threshold_mps:
          description: One of the query's thresholds. Evaluate the share above it in place of a percentile.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        webhook:
          description: URL to which alerts are posted, such as Alertmanager's /api/v2/alerts. The operator must have allowed it.
          maxLength: 2000
          type:
            - string
            - "null"
        webhook_format:
          description: By default alertmanager for a URL that ends in /api/v2/alerts, slack for hooks.slack.com, and otherwise plain.
          enum:
            - plain
            - alertmanager
            - slack
          type:
            - string
            - "null"
      required:
        - id
        - created_ms
        - state
      type: object
    AlertList:
      additionalProperties: false
      properties:
        alerts:
          items:
            $ref: "#/components/schemas/Alert"
          type:
            - array
            - "null"
      required:
        - alerts
      type: object
    Answer:
      additionalProperties: false
      properties:
        above:
          description: "When ok: one for each of the query's thresholds."
          items:
            $ref: "#/components/schemas/Share"
          type:
            - array
            - "null"
        area:
          $ref: "#/components/schemas/Area"
          description: Identifies the query's area.
        close_calls:
          description: "With segment, when ok or empty: how many of the readings fit another segment nearly as well. Absent if none."
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        count:
          description: "When ok or empty: the exact number of saved readings."
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        covered:
          description: "When incomplete: the fraction of the area's cell-seconds whose data is available."
          format: double
          type:
            - number
            - "null"
        cutoff_ms:
          description: "When ok, empty or withheld: it counts each saved reading of its area and window whose counted_from_ms is at most this, and no other. In a live answer it is the window's end plus the query's grace_ms. In history it is the seal of the last bin that ended 30 s ago, or of the step's end if that is later."
          format: int64
          type:
            - integer
            - "null"
        doubt:
          description: "When ok, empty or withheld: why these readings may not be those of the road. The reasons are unobserved, refused, silent, without_heading, without_class, without_tag, mixed and limit_changed. Without readings, one refusal or one reading that lacks a field is enough. The figures are true of the saved readings, but no verdict, rank or end of an alert rests on them. Absent if there is no doubt."
          items:
            enum:
              - unobserved
              - refused
              - silent
              - without_heading
              - without_class
              - without_tag
              - mixed
              - limit_changed
            type: string
          type:
            - array
            - "null"
        end_ms:
          description: The window's end, which is not part of it.
          format: int64
          type: integer
        epsilon:
          description: The query's own.
          format: double
          type: number
        error:
          description: "When ok: the rank error proved for every value, at most epsilon."
          format: double
          type:
            - number
            - "null"
        final:
          description: "When ok, empty or withheld: no late reading can add to it, since its cut-off is late_s past its seal."
          type:
            - boolean
            - "null"
        first_end_ms:
          description: "When a gap: the end of its first window. start_ms and end_ms are those of its last."
          format: int64
          type:
            - integer
            - "null"
        generation:
          description: Tells apart queries that have had the same id. One that was made later has a greater one. In a cluster that replaces another, it is greater than those that were given out before that cluster was founded.
          format: int64
          minimum: 0
          type: integer
        imported:
          description: "In history: the share of the selected bins that were imported from a file."
          format: double
          type:
            - number
            - "null"
        mean_mps:
          description: "When ok: the mean speed under the query's weight, exact to the nearest 0.001."
          format: double
          type:
            - number
            - "null"
        missing:
          description: "When incomplete: the ids of the stations whose data is out of reach."
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        network_version:
          description: "With segment: the version of the map to which the readings were matched. A step of history that may have several has none."
          type:
            - string
            - "null"
        observed:
          description: "When ok, empty or withheld: at least this share of the area's cell-seconds had a writer, times the share of vehicles that were not shed. Where the refused readings outnumber those that were saved there, it is at most the share that was saved. It is 1 in normal running. It is lower for time before the cluster began, and stays low for an outage whose readings were all saved later. An outage also lowers it for the seconds before, whose late readings were then to come. It can be far below the truth, since it goes by whole cells and groups, and counts a reading each time that it is shed. The share that was shed is partly an estimate."
          format: double
          type:
            - number
            - "null"
        query:
          description: The query's id.
          type: string
        reason:
          description: "When a gap: why. When an incomplete step of history: suspended, if bins of it were given up while the query was."
          type:
            - string
            - "null"
        refused:
          description: "When ok, empty or withheld: how many readings of the query's cells and classes were turned away during the window, as late, early or expired. Absent if none. A reading counts each time that it is refused, in the second of the refusal and by the class that it states, whatever its tag."
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        refused_share:
          description: "When ok or empty: at most this share of the area's readings was refused. It is refused over refused plus count, since a refusal's place is known only by its cell. Absent if none."
          format: double
          type:
            - number
            - "null"
        rows_left:
          description: "With segment, in a stream: how many more segments' answers to this window follow. It is 0 in the last."
          format: int64
          type:
            - integer
            - "null"
        sampling:
          anyOf:
            - $ref: "#/components/schemas/Sampling"
            - type: "null"
          description: "When ok: how far the figures of all traffic may be from these, which are of the vehicles that report. Absent without vehicles, or if nearly all the weight is one vehicle's."
        segment:
          description: "For a query on a network: the id of the segment that this is about. A gap without one is of all segments."
          type:
            - string
            - "null"
        silent_share:
          description: "In history: the share of the selected bins in which a station or source was silent. In the archive: at most this share of the cell-seconds had one. Absent if none."
          format: double
          type:
            - number
            - "null"
        silent_stations:
          description: "When ok, empty or withheld: how many stations and sources that serve the area were out of touch during the window, or while its late readings were to come. Their senders may have reached nobody. Absent if none. A station serves the area if it is nearest to one of its cells, or has sent its groups readings in the last two minutes. Every source serves every area. Each counts until it is back, banned or forgotten."
          format: int64
          type:
            - integer
            - "null"
        standing:
          description: "When ok or empty: the exact share of the readings whose speed is 0, whatever the query's weight. From 0.9 on the traffic is at a standstill. Absent if the query has min_speed_mps, which leaves those readings out, and for history that was recorded without it."
          format: double
          type:
            - number
            - "null"
        start_ms:
          description: The window's start.
          format: int64
          type: integer
        status:
          description: See the manual's page on queries and answers. Only ok has values.
          enum:
            - ok
            - empty
            - withheld
            - incomplete
            - gap
          type: string
        thin:
          description: "When ok or empty: one vehicle can account for the readings, but for at most two. The figures are true of them, but show no standstill, and get no rank or verdict. Absent if not. It sets aside the most readings that one stop can send within 90 s. In history, that may be all that two neighbouring bins have."
          type:
            - boolean
            - "null"
        unmatched:
          description: "With segment: how many of the window's readings, in the whole city, pass the query's filters and fit no segment. Absent if that is not known, or is below min_count."
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        values:
          description: "When ok: one for each of the query's quantiles."
          items:
            $ref: "#/components/schemas/Value"
          type:
            - array
            - "null"
        vehicles:
          description: "When ok or empty: an estimate of how many vehicles sent the readings. From about 40 on it is how many that report alike would tell as much. Absent where there are none, over 512 readings a second, or readings without ids or from before 0.10.0. Nine times in ten it is between half and twice the true number, and for up to 30 vehicles 0.6 to 1.5 times."
          format: int32
          minimum: 0
          type:
            - integer
            - "null"
        verdict:
          anyOf:
            - $ref: "#/components/schemas/Verdict"
            - type: "null"
          description: Only in a list that was asked for with verdicts=true.
        without_class:
          description: "Likewise, for a query whose classes leave out other: those of the class other, which is that of a reading that states none, unless their speed or a stated heading rules them out."
          format: int64
          type:
            - integer
            - "null"
        without_heading:
          description: "When ok, empty or withheld, for a query with a direction: the exact number of saved readings in its area and window that pass its other filters, and state no heading. Absent if none. It is -1 where the number is not known or not told: in history that was recorded without it, if it is below min_count, and in a withheld answer."
          format: int64
          type:
            - integer
            - "null"
        without_tag:
          description: "In place of without_class, for a query with tags: those that it leaves out only because they state no tag, or no class where it needs one."
          format: int64
          type:
            - integer
            - "null"
      required:
        - query
        - status
        - start_ms
        - end_ms
        - area
        - epsilon
        - generation
      type: object
    AnswerFeatures:
      additionalProperties: false
      properties:
        features:
          items:
            $ref: "#/components/schemas/Feature"
          type: array
        left_out:
          anyOf:
            - $ref: "#/components/schemas/LeftOut"
            - type: "null"
          description: In a ranking.
        name:
          description: Of the layer.
          type: string
        total:
          description: How many match, which may be more than the limit.
          format: int64
          type: integer
        type:
          enum:
            - FeatureCollection
          type: string
      required:
        - type
        - name
        - features
        - total
      type: object
    Area:
      additionalProperties: false
      properties:
        bbox:
          description: West, south, east, north.
          items:
            format: double
            type: number
          maxItems: 4
          minItems: 4
          type:
            - array
            - "null"
        digest:
          description: A hash of the area.
          type: string
      required:
        - digest
        - bbox
      type: object
    AuditEntry:
      additionalProperties: false
      properties:
        action:
          description: Such as query.create.
          type: string
        by:
          description: A token's name, user:NAME for someone who has signed in, (root), or (coordinators) for a mask that they have set.
          type: string
        detail:
          type:
            - string
            - "null"
        number:
          description: Entries are numbered from 1, without gaps.
          format: int64
          type: integer
        subjects:
          description: The ids or names of what was changed.
          items:
            type: string
          type:
            - array
            - "null"
        time_ms:
          format: int64
          type: integer
      required:
        - number
        - time_ms
        - by
        - action
      type: object
    AuditPage:
      additionalProperties: false
      properties:
        entries:
          items:
            $ref: "#/components/schemas/AuditEntry"
          type: array
        incomplete:
          description: Older entries may be left out, since the store of history could not give them.
          type:
            - boolean
            - "null"
        more:
          description: There may be later ones; ask for those after the last number here.
          type: boolean
      required:
        - entries
        - more
      type: object
    Batch:
      additionalProperties: false
      properties:
        bins:
          description: In order of time.
          items:
            $ref: "#/components/schemas/BatchBin"
          type: array
        queries:
          items:
            $ref: "#/components/schemas/BatchQuery"
          type: array
        replace:
          description: No part of an earlier import stays.
          type:
            - boolean
            - "null"
      required:
        - queries
        - bins
      type: object
    BatchBin:
      additionalProperties: false
      properties:
        checksum:
          description: Of the fingerprints.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        counts:
          contentEncoding: base64
          type:
            - string
            - "null"
        fingerprints:
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        fragment:
          description: The bin had other readings, so it counts as missing unless another import covers it.
          type:
            - boolean
            - "null"
        from_archive:
          description: Its counts are of all that the archive has been given for it, and not of one part.
          type:
            - boolean
            - "null"
        import:
          description: Tells imports apart.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        import_rows:
          description: In all the import's bins.
          format: int64
          type:
            - integer
            - "null"
        merges:
          description: One for each manifest that the bin has now. If one is lacking, the reply is 412.
          items:
            $ref: "#/components/schemas/Merge"
          type:
            - array
            - "null"
        no_rows:
          type:
            - boolean
            - "null"
        rows:
          description: "For the archive: the readings, without their vehicles."
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        rows_checksum:
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        start_ms:
          format: int64
          type: integer
        traits:
          description: For each fingerprint, hashes of its reading's class, tag and heading. Absent if those are not known.
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        unread_sum:
          description: Of hashes of those rows' vehicles and times, by which their repair is known.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        unreadable:
          description: How many of its rows could not be read. Absent if that is not known.
          format: int32
          minimum: 0
          type:
            - integer
            - "null"
      required:
        - start_ms
      type: object
    BatchQuery:
      additionalProperties: false
      properties:
        first_generation:
          description: If another query has the id now, the reply is 409.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        id:
          type: string
      required:
        - id
      type: object
    Bottleneck:
      additionalProperties: false
      properties:
        at_least:
          description: It may have begun earlier. The gateway looks back six hours, as far as it has answers and history.
          type:
            - boolean
            - "null"
        blocked:
          description: Some segment takes over five minutes.
          type:
            - boolean
            - "null"
        delay:
          description: Readings a second, times the share of their time that they lose, without each segment's slowest vehicle. The newest bottlenecks are ranked by it.
          format: double
          type: number
        delay_s:
          description: What it costs a vehicle against the limits. Absent if it is blocked.
          format: double
          type:
            - number
            - "null"
        doubt:
          description: The reasons for doubt of its segments' answers.
          items:
            type: string
          type:
            - array
            - "null"
        duration_s:
          description: "Since then. In a period: of all its events."
          format: int64
          type: integer
        events:
          description: "In a period: how many there were."
          format: int64
          type:
            - integer
            - "null"
        head:
          description: The id of the segment at the front of the queue.
          type: string
        length_m:
          description: Of the queue's longest branch, in whole segments.
          format: double
          type: number
        lines:
          description: Their lines, as the coordinates of a MultiLineString.
          items:
            items:
              items:
                format: double
                type: number
              maxItems: 2
              minItems: 2
              type:
                - array
                - "null"
            type:
              - array
              - "null"
          type: array
        lost_hours:
          description: "In a period, which is ranked by it: delay times hours. If every vehicle reports each second, it is the vehicle-hours lost."
          format: double
          type:
            - number
            - "null"
        name:
          description: That segment's.
          type: string
        segments:
          description: Those of the queue, from its front. A queue continues across holes of up to 200 m. A mixed segment is never slow.
          items:
            type: string
          type: array
        speed_mps:
          description: Over its segments. It is 0 if it is blocked.
          format: double
          type: number
        start_ms:
          description: "When its segments began to be slow. In a period: when the event with the worst queue began."
          format: int64
          type: integer
        thin:
          description: "In a period: few vehicles reported from it, so it was judged by quarter hours. Its times are rough, and parts may be missing."
          type:
            - boolean
            - "null"
      required:
        - head
        - name
        - segments
        - lines
        - length_m
        - speed_mps
        - delay
        - start_ms
        - duration_s
      type: object
    Bottlenecks:
      additionalProperties: false
      properties:
        bottlenecks:
          description: The worst first.
          items:
            $ref: "#/components/schemas/Bottleneck"
          type: array
        covered:
          description: The share of the chosen segments that do not lack data, or of their bins that history has. The others may hide bottlenecks.
          format: double
          type: number
        end_ms:
          description: Its end.
          format: int64
          type: integer
        start_ms:
          description: The start of the window or period.
          format: int64
          type: integer
        total:
          description: How many there are, which may be more than the limit.
          format: int64
          type: integer
        unjudged:
          description: "In a period: the quarter hours of further queues, from which too few vehicles reported to tell whether they were bottlenecks."
          format: int64
          type:
            - integer
            - "null"
      required:
        - bottlenecks
        - total
        - start_ms
        - end_ms
        - covered
      type: object
    CellPlan:
      additionalProperties: false
      properties:
        bbox:
          items:
            format: double
            type: number
          maxItems: 4
          minItems: 4
          type:
            - array
            - "null"
        cell:
          format: int32
          minimum: 0
          type: integer
        fractions:
          items:
            $ref: "#/components/schemas/Fraction"
          type:
            - array
            - "null"
        home:
          format: int32
          type: integer
        readings_per_s:
          format: int64
          type: integer
        reason:
          type: string
      required:
        - cell
        - bbox
        - home
        - readings_per_s
        - fractions
        - reason
      type: object
    Cells:
      additionalProperties: false
      properties:
        cell:
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        count:
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        end_ms:
          format: int64
          type: integer
        median_mps:
          items:
            format: double
            type: number
          type:
            - array
            - "null"
        missing:
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        start_ms:
          format: int64
          type: integer
      required:
        - start_ms
        - end_ms
        - cell
        - count
        - median_mps
        - missing
      type: object
    Change:
      additionalProperties: false
      properties:
        labels:
          additionalProperties:
            type: string
          description: These are set, and the query's others stay. An empty value removes a label.
          maxProperties: 32
          type:
            - object
            - "null"
        limit_mps:
          description: Unless thresholds_mps is given too, the threshold at the old limit moves with it, and a query that had none there gets one.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        patience_s:
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type:
            - array
            - "null"
        refresh_s:
          format: int64
          maximum: 3600
          minimum: 1
          type:
            - integer
            - "null"
        thresholds_mps:
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        window_s:
          format: int64
          maximum: 3600
          minimum: 1
          type:
            - integer
            - "null"
      type: object
    ChangeWithID:
      additionalProperties: false
      properties:
        id:
          type: string
        labels:
          additionalProperties:
            type: string
          description: These are set, and the query's others stay. An empty value removes a label.
          maxProperties: 32
          type:
            - object
            - "null"
        limit_mps:
          description: Unless thresholds_mps is given too, the threshold at the old limit moves with it, and a query that had none there gets one.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        patience_s:
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type:
            - array
            - "null"
        refresh_s:
          format: int64
          maximum: 3600
          minimum: 1
          type:
            - integer
            - "null"
        thresholds_mps:
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        window_s:
          format: int64
          maximum: 3600
          minimum: 1
          type:
            - integer
            - "null"
      required:
        - id
      type: object
    City:
      additionalProperties: false
      properties:
        archive_days:
          description: For how long readings are archived. Absent if they are not.
          format: int64
          type:
            - integer
            - "null"
        archive_min_count:
          description: The least min_count of all but administrators.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        archived_ms:
          description: The readings that arrived before this time are in the archive's files.
          format: int64
          type:
            - integer
            - "null"
        bbox:
          items:
            format: double
            type: number
          maxItems: 4
          minItems: 4
          type:
            - array
            - "null"
        cell_m:
          format: double
          type: number
        commit_ms:
          format: int64
          type: integer
        first_ms:
          format: int64
          type: integer
        grace_ms:
          format: int64
          type: integer
        grid:
          $ref: "#/components/schemas/Grid"
        history_bin_s:
          format: int64
          type: integer
        history_days:
          format: int64
          type: integer
        late_s:
          description: How many seconds late a reading may be.
          format: int64
          type: integer
        later_graces_ms:
          description: "One value: grace_ms and late_s together. Absent if late_s is 0."
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        resend_horizon_s:
          format: int64
          type: integer
        retention_s:
          format: int64
          type: integer
        shards:
          description: Present in a data centre, whose stations have no places. The entries of stations are then the shards' centres, and their url is their writer_url.
          format: int64
          type:
            - integer
            - "null"
        stations:
          items:
            $ref: "#/components/schemas/CityStation"
          type:
            - array
            - "null"
        time_zone:
          description: The IANA name of the zone of the city's clocks. Absent if it has none.
          type:
            - string
            - "null"
      required:
        - bbox
        - stations
        - grid
        - first_ms
        - cell_m
        - grace_ms
        - late_s
        - commit_ms
        - retention_s
        - resend_horizon_s
        - history_bin_s
        - history_days
      type: object
    CityStation:
      additionalProperties: false
      properties:
        backup_url:
          description: The station that takes over from that one.
          type:
            - string
            - "null"
        id:
          format: int64
          type: integer
        lat:
          format: double
          type: number
        lon:
          format: double
          type: number
        url:
          type:
            - string
            - "null"
        writer_url:
          description: The station that usually saves the readings from near here. What is sent to it need not be forwarded.
          type:
            - string
            - "null"
      required:
        - id
        - lon
        - lat
      type: object
    ClusterReport:
      additionalProperties: false
      properties:
        cluster:
          type: string
        cluster_version:
          description: Whose formats the nodes write. Absent while no coordinator leads.
          format: int64
          type:
            - integer
            - "null"
        coordinators:
          description: Absent while none leads, and with a lone coordinator or an outside etcd.
          items:
            $ref: "#/components/schemas/Coordinator"
          type:
            - array
            - "null"
        first_ms:
          format: int64
          type: integer
        gateway:
          $ref: "#/components/schemas/GatewayStatus"
        graces:
          items:
            $ref: "#/components/schemas/Grace"
          type:
            - array
            - "null"
        groups:
          items:
            $ref: "#/components/schemas/GroupStatus"
          type:
            - array
            - "null"
        history_waits:
          description: History or the archive lacks seconds that an absent station may still bring.
          type:
            - boolean
            - "null"
        last_reading_ms:
          description: When a station last reported readings from senders to this leader. If none has, when it began to lead.
          format: int64
          type:
            - integer
            - "null"
        late_s:
          format: int64
          type: integer
        layouts:
          items:
            $ref: "#/components/schemas/LayoutStatus"
          type:
            - array
            - "null"
        leader:
          type: string
        masks:
          items:
            $ref: "#/components/schemas/Mask"
          type:
            - array
            - "null"
        masks_unsure:
          description: The cluster may have been put back from a snapshot, so all windows are incomplete until a gateway has read the masks in the store of history.
          type:
            - boolean
            - "null"
        nodes:
          items:
            $ref: "#/components/schemas/NodeStatus"
          type:
            - array
            - "null"
        queries:
          format: int64
          type: integer
        refusals:
          anyOf:
            - $ref: "#/components/schemas/Refusals"
            - type: "null"
          description: Absent if no reading has lately been refused.
        revision:
          format: int64
          type: integer
        sources:
          items:
            $ref: "#/components/schemas/SourceStatus"
          type:
            - array
            - "null"
        time_ms:
          format: int64
          type: integer
      required:
        - gateway
        - cluster
        - leader
        - revision
        - time_ms
        - first_ms
        - queries
        - late_s
        - nodes
        - groups
        - layouts
      type: object
    ClusterVersion:
      additionalProperties: false
      properties:
        version:
          format: int64
          maximum: 1000000
          minimum: 1
          type: integer
      required:
        - version
      type: object
    Collection:
      additionalProperties: false
      properties:
        areas:
          $ref: "#/components/schemas/FeatureCollection"
          description: A query is registered for each feature, with the other fields as in a single query. A line may have its own properties width_m and mixed_with.
        backfill_from_ms:
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        epsilon:
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        generation_of:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
          description: By id, a generation of the query whose place a feature's takes. That query ends only if the new one is accepted.
          maxProperties: 10000
          type:
            - object
            - "null"
        grace_ms:
          format: int64
          minimum: 1
          type:
            - integer
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        history:
          type:
            - boolean
            - "null"
        id_prefix:
          description: Goes before each id.
          type:
            - string
            - "null"
        id_property:
          description: The property that gives each query its id. By default a feature's id, or else its name. A long whole number keeps all its digits.
          type:
            - string
            - "null"
        label_properties:
          description: The properties that give each query labels of the same names.
          items:
            type: string
          maxItems: 16
          type:
            - array
            - "null"
        labels:
          additionalProperties:
            type: string
          description: For every query.
          maxProperties: 16
          type:
            - object
            - "null"
        limit_property:
          description: The property that gives each query its limit_mps. Without thresholds_mps, that is its threshold too. A number may come as text, and a null or a blank is no value.
          type:
            - string
            - "null"
        min_count:
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        name_property:
          description: The property that gives each query its name.
          type:
            - string
            - "null"
        patience_s:
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        refresh_s:
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          description: For each line that has no width_m property.
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
      required:
        - areas
        - quantiles
        - window_s
        - refresh_s
        - epsilon
      type: object
    Continuation:
      additionalProperties: false
      properties:
        as_of_ms:
          description: A query without a generation gets the bins of the one that had its id at this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        cluster:
          description: The id of the other cluster, which names its folder. It may be this one's, for a query that was deleted or has got another id.
          maxLength: 100
          pattern: ^[A-Za-z0-9][A-Za-z0-9_-]*$
          type: string
        masks:
          description: The other cluster's. These, and those that it has stored, are set in this one for the time before it began.
          items:
            $ref: "#/components/schemas/Mask"
          maxItems: 100000
          type:
            - array
            - "null"
        moved_ms:
          description: Since when the senders have sent everything to this cluster. By default that is the time of the first request. This cluster's time up to then is incomplete.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        queries:
          items:
            $ref: "#/components/schemas/ContinuedQuery"
          maxItems: 10000
          type:
            - array
            - "null"
        replace:
          description: Also change a query whose own bins are older than the retention. Those are kept like a deleted query's.
          type:
            - boolean
            - "null"
        waits:
          description: The other cluster's status had history_waits. Without moved_ms, the request is then refused.
          type:
            - boolean
            - "null"
        written_ms:
          description: Without moved_ms, the request is refused if the other cluster's bins end before this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
      required:
        - cluster
      type: object
    Continued:
      additionalProperties: false
      properties:
        folders:
          description: Those that the cluster now reads beside its own, oldest first.
          items:
            $ref: "#/components/schemas/EarlierFolder"
          type:
            - array
            - "null"
        move:
          anyOf:
            - $ref: "#/components/schemas/Span"
            - type: "null"
          description: The cluster's own time that is incomplete.
        notes:
          items:
            type: string
          type:
            - array
            - "null"
        queries:
          description: How many of the request's now have that history.
          format: int64
          type: integer
        refused:
          items:
            $ref: "#/components/schemas/Refusal"
          type:
            - array
            - "null"
      required:
        - queries
      type: object
    ContinuedQuery:
      additionalProperties: false
      properties:
        generation:
          description: The other query's first_generation.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        query:
          type: string
      required:
        - query
      type: object
    Coordinator:
      additionalProperties: false
      properties:
        address:
          description: Its host and port for nodes, as in --coordinators.
          maxLength: 300
          type: string
        etcd_address:
          description: Its host and port for the other coordinators, as in --etcd-peers.
          maxLength: 300
          type: string
        name:
          pattern: ^coordinator-[A-Za-z0-9._-]{1,100}$
          patternDescription: a name such as coordinator-3
          type: string
        votes:
          description: It is in the set that commits writes. The leader leaves silent ones out, down to three, and admits them again.
          type: boolean
      required:
        - votes
        - name
        - address
        - etcd_address
      type: object
    CoordinatorChange:
      additionalProperties: false
      properties:
        add:
          description: New ones, or new places of ones that are down.
          items:
            $ref: "#/components/schemas/CoordinatorPlace"
          maxItems: 5
          type:
            - array
            - "null"
        remove:
          items:
            type: string
          maxItems: 5
          type:
            - array
            - "null"
      type: object
    CoordinatorPlace:
      additionalProperties: false
      properties:
        address:
          description: Its host and port for nodes, as in --coordinators.
          maxLength: 300
          type: string
        etcd_address:
          description: Its host and port for the other coordinators, as in --etcd-peers.
          maxLength: 300
          type: string
        name:
          pattern: ^coordinator-[A-Za-z0-9._-]{1,100}$
          patternDescription: a name such as coordinator-3
          type: string
      required:
        - name
        - address
        - etcd_address
      type: object
    DeletedQueries:
      additionalProperties: false
      properties:
        more:
          description: There are older ones; ask for those before the last generation here.
          type:
            - boolean
            - "null"
        queries:
          items:
            $ref: "#/components/schemas/DeletedQuery"
          type:
            - array
            - "null"
      required:
        - queries
      type: object
    DeletedQuery:
      additionalProperties: false
      properties:
        area:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: A polygon, taken exactly with its edges, or a line with width_m. It may reach beyond the city, but not lie wholly outside. It may have 100,000 vertices, of which a corridor has 11 for each segment. Its edges may enter cells 250,000 times, and 20,000 may cross one cell.
        asked_min_count:
          description: The min_count that it was registered with, if archive_min_count has raised that.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        backfill_from_ms:
          description: Its history is made from the archive, back to the bin that has this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        continues_history:
          description: A restore has given it the history of another query.
          type:
            - boolean
            - "null"
        cost:
          description: What it counts against that token's query_cost.
          format: int64
          type: integer
        created_ms:
          format: int64
          type: integer
        deleted_ms:
          format: int64
          type: integer
        digest:
          description: Of the area, as in each answer.
          type: string
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        epsilon:
          description: The rank error allowed. 0 is exact.
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        first_end_ms:
          description: The end of the query's first window.
          format: int64
          type: integer
        first_generation:
          description: The generation before any change, or that of the query whose history it continues. Files of history have this one.
          format: int64
          minimum: 0
          type: integer
        generation:
          description: As in each answer.
          format: int64
          minimum: 0
          type: integer
        grace_ms:
          description: The city's grace_ms, which is the default, plus any whole seconds up to its late_s. Each window is answered so long after its end, which is its cut-off.
          format: int64
          minimum: 1
          type:
            - integer
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        history:
          description: Whether its readings are summed in bins and kept. By default true.
          type:
            - boolean
            - "null"
        id:
          type: string
        labels:
          additionalProperties:
            type: string
          description: What selectors choose it by. A name is up to 63 of a-z, A-Z, 0-9 and _, and begins with no digit. A value is up to 100 characters, and an empty one is no label.
          maxProperties: 16
          type:
            - object
            - "null"
        limit_mps:
          description: The posted speed limit, for maps and charts. It changes no answer.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        may_be_floor:
          description: Its min_count may have been given it by archive_min_count, under a version that did not keep what was asked for.
          type:
            - boolean
            - "null"
        min_count:
          description: An answer over fewer readings is withheld. It counts readings, of which one vehicle can send 60 in a minute.
          exclusiveMaximum: 9223372036854776000
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          description: "Slower readings are left out. They are left out of count too. Speeds are saved in hundredths, so give it in hundredths: 8.33 for 30 km/h."
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          description: The name of a road that is too close for its readings, with their position errors, to be kept out of the area. The answers are of both roads' traffic, so they get no colour, rank or verdict.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          description: What people call it. It need not be unique.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        network:
          description: "In place of area: the name of a road network. The query then has an answer for each of its segments."
          maxLength: 200
          type:
            - string
            - "null"
        osm_way_ids:
          description: "With segment: the ways of OpenStreetMap that its street is part of."
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        owner:
          description: The name of the token that made it, unless that is the root token.
          type:
            - string
            - "null"
        patience_s:
          description: "How long after a window's end missing data is waited for. By default 5. With a late_s it counts from the cut-off. Otherwise a long grace_ms does not use it up: after the seal, the patience less 500 ms is left, up to 3 s. If no merger answers, a gap comes 3 to 8 s after it."
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          description: "Each from 0 to 1: 0.85 is the 85th percentile."
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        refresh_s:
          description: Windows end at multiples of this.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
        segment:
          description: Only in a list with segments=true. The name, limit_mps, labels, area and thresholds_mps are then the segment's.
          type:
            - string
            - "null"
        stale:
          description: The gateway could reach no leading coordinator, so the query may have been deleted since.
          type:
            - boolean
            - "null"
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        usage:
          anyOf:
            - $ref: "#/components/schemas/Usage"
            - type: "null"
          description: What it takes at the mergers. It is absent until one has counted it, and in the reply to a registration.
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          description: The corridor's whole width, when the area is a LineString or a MultiLineString.
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          description: Each answer covers so many seconds, from its end less this, up to but not including its end. It is at most the city's retention_s.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
      required:
        - deleted_ms
        - id
        - first_end_ms
        - created_ms
        - generation
        - first_generation
        - digest
        - cost
        - quantiles
        - window_s
        - refresh_s
        - epsilon
      type: object
    Delivery:
      additionalProperties: false
      properties:
        error_budget:
          format: double
          type: number
        form:
          type: string
        reason:
          type: string
        station:
          format: int32
          type: integer
      required:
        - station
        - form
        - error_budget
        - reason
      type: object
    EarlierFolder:
      additionalProperties: false
      properties:
        cluster:
          type: string
        other_city:
          description: Its archive has other cells or stations, and is neither read nor expired.
          type:
            - boolean
            - "null"
        until_ms:
          description: What it has of later times does not count.
          format: int64
          type: integer
      required:
        - cluster
        - until_ms
      type: object
    Edit:
      additionalProperties: false
      properties:
        change:
          description: Each is treated as by PATCH /v1/queries/{id}.
          items:
            $ref: "#/components/schemas/ChangeWithID"
          maxItems: 1000
          type:
            - array
            - "null"
        delete:
          description: Ids of queries.
          items:
            type: string
          maxItems: 1000
          type:
            - array
            - "null"
        generation_of:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
          description: By id, a generation of the query that is meant. A newer query with that id is left alone. One in put takes the place of the query that is meant, which ends only if the new one is accepted.
          maxProperties: 3000
          type:
            - object
            - "null"
        put:
          description: Each is treated as by PUT /v1/queries/{id}.
          items:
            $ref: "#/components/schemas/QueryWithID"
          maxItems: 1000
          type:
            - array
            - "null"
      type: object
    Edited:
      additionalProperties: false
      properties:
        absent:
          description: The ids to delete that no query had.
          items:
            type: string
          type:
            - array
            - "null"
        refused:
          description: The queries that were refused. The others succeeded.
          items:
            $ref: "#/components/schemas/Refusal"
          type: array
      required:
        - refused
      type: object
    ErrorDetail:
      additionalProperties: false
      properties:
        location:
          description: Where the error occurred, e.g. 'body.items[3].tags' or 'path.thing-id'
          type:
            - string
            - "null"
        message:
          description: Error message text
          type:
            - string
            - "null"
        value:
          description: The value at the given location
      type: object
    ErrorModel:
      additionalProperties: false
      properties:
        detail:
          description: A human-readable explanation specific to this occurrence of the problem.
          examples:
            - Property foo is required but is missing.
          type:
            - string
            - "null"
        errors:
          description: Optional list of individual error details
          items:
            $ref: "#/components/schemas/ErrorDetail"
          type:
            - array
            - "null"
        instance:
          description: A URI reference that identifies the specific occurrence of the problem.
          examples:
            - https://example.com/error-log/abc123
          format: uri
          type:
            - string
            - "null"
        status:
          description: HTTP status code
          examples:
            - 400
          format: int64
          type:
            - integer
            - "null"
        title:
          description: A short, human-readable summary of the problem type. This value should not change between occurrences of the error.
          examples:
            - Bad Request
          type:
            - string
            - "null"
        type:
          default: about:blank
          description: A URI reference to human-readable documentation for the error.
          examples:
            - https://example.com/errors/example
          format: uri
          type:
            - string
            - "null"
      type: object
    Extent:
      additionalProperties: false
      properties:
        note:
          type: string
        offset:
          format: int64
          type: integer
        size:
          format: int64
          type: integer
      required:
        - note
        - offset
        - size
      type: object
    Feature:
      additionalProperties: true
      properties:
        geometry:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: A feature without one gets no query.
        id: {}
        properties:
          additionalProperties: {}
          type:
            - object
            - "null"
      type: object
    FeatureCollection:
      additionalProperties: true
      properties:
        features:
          items:
            $ref: "#/components/schemas/Feature"
          maxItems: 10000
          minItems: 1
          type: array
        type:
          enum:
            - FeatureCollection
          type: string
      required:
        - type
        - features
      type: object
    FitRequest:
      additionalProperties: false
      properties:
        directed:
          description: The queries will have the direction along, so oncoming roads need not be kept out.
          type:
            - boolean
            - "null"
        roads:
          items:
            $ref: "#/components/schemas/Road"
          maxItems: 10000
          minItems: 1
          type: array
      required:
        - roads
      type: object
    FittedRoad:
      additionalProperties: false
      properties:
        area:
          $ref: "#/components/schemas/Geometry"
          description: The line to register in place of the road's own.
        mixed_with:
          description: The name of a road that could not be kept out.
          type:
            - string
            - "null"
        width_m:
          description: The width to register.
          format: double
          type: number
      required:
        - area
        - width_m
      type: object
    FittedRoads:
      additionalProperties: false
      properties:
        roads:
          items:
            $ref: "#/components/schemas/FittedRoad"
          type: array
      required:
        - roads
      type: object
    Fraction:
      additionalProperties: false
      properties:
        fraction:
          format: double
          type: number
        held:
          format: double
          type: number
        readings_per_s:
          format: int64
          type: integer
        station:
          format: int32
          type: integer
      required:
        - station
        - fraction
        - held
        - readings_per_s
      type: object
    GatewayStatus:
      additionalProperties: false
      properties:
        mergers:
          items:
            type: string
          type:
            - array
            - "null"
        name:
          type: string
        newest_ms:
          format: int64
          type: integer
        replaying:
          type: boolean
        slow:
          $ref: "#/components/schemas/SlowAnswers"
        subscribers:
          format: int64
          type: integer
      required:
        - name
        - subscribers
        - mergers
        - newest_ms
        - replaying
        - slow
      type: object
    Geometry:
      additionalProperties: true
      properties:
        coordinates:
          description: As in GeoJSON. Vertices are rounded to 1e-7 degrees, and a point on an edge is inside.
        geometries:
          description: Of a GeometryCollection, in place of coordinates. It is registered as one MultiPolygon or MultiLineString.
          items:
            $ref: "#/components/schemas/Member"
          type:
            - array
            - "null"
        type:
          enum:
            - Polygon
            - MultiPolygon
            - LineString
            - MultiLineString
            - GeometryCollection
          type: string
      required:
        - type
      type: object
    Grace:
      additionalProperties: false
      properties:
        from_ms:
          description: As in /v1/late.
          format: int64
          type:
            - integer
            - "null"
        grace_ms:
          format: int64
          type: integer
        partly_from_ms:
          description: As in /v1/late.
          format: int64
          type:
            - integer
            - "null"
      required:
        - grace_ms
      type: object
    Graces:
      additionalProperties: false
      properties:
        graces:
          description: The city's grace_ms and, if it has a late_s, the two together.
          items:
            $ref: "#/components/schemas/Grace"
          type:
            - array
            - "null"
      required:
        - graces
      type: object
    Grant:
      additionalProperties: false
      properties:
        expires_ms:
          description: From then on it is refused, and its connections are closed. By default never.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        limits:
          anyOf:
            - $ref: "#/components/schemas/Limits"
            - type: "null"
        rights:
          items:
            enum:
              - send
              - read
              - manage
              - administer
              - monitor
            type: string
          maxItems: 5
          minItems: 1
          type: array
      required:
        - rights
      type: object
    Grid:
      additionalProperties: false
      properties:
        cols:
          format: int64
          type: integer
        height_deg:
          format: double
          type: number
        rows:
          format: int64
          type: integer
        width_deg:
          format: double
          type: number
      required:
        - cols
        - rows
        - width_deg
        - height_deg
      type: object
    GroupStatus:
      additionalProperties: false
      properties:
        copying:
          items:
            format: int32
            type: integer
          type:
            - array
            - "null"
        epoch:
          format: int32
          minimum: 0
          type: integer
        former:
          items:
            format: int32
            type: integer
          type:
            - array
            - "null"
        group:
          format: int32
          type: integer
        lag_ms:
          format: int64
          type: integer
        leader:
          type:
            - string
            - "null"
        members:
          items:
            format: int32
            type: integer
          type:
            - array
            - "null"
        readings_per_s:
          format: int64
          type: integer
        repair:
          type:
            - string
            - "null"
        sealed_ms:
          format: int64
          type: integer
        shards:
          items:
            format: int32
            type: integer
          type:
            - array
            - "null"
        voting:
          items:
            format: int32
            type: integer
          type:
            - array
            - "null"
      required:
        - group
        - epoch
        - members
        - shards
        - voting
        - sealed_ms
        - lag_ms
        - readings_per_s
      type: object
    History:
      additionalProperties: false
      properties:
        answers:
          description: One for each step of each query or segment. A step with no selected bin is empty, with an observed of 0.
          items:
            $ref: "#/components/schemas/Answer"
          type:
            - array
            - "null"
        left_out:
          anyOf:
            - $ref: "#/components/schemas/LeftOut"
            - type: "null"
          description: In a ranking.
        ranking:
          description: "With an order: one for each answer."
          items:
            $ref: "#/components/schemas/Rank"
          type:
            - array
            - "null"
        total:
          description: "With an order: how many of the queries have a rank. That may be more than the limit."
          format: int64
          type:
            - integer
            - "null"
      required:
        - answers
      type: object
    HistoryRequest:
      additionalProperties: false
      properties:
        days:
          description: Only the bins that start on these days, such as mon,tue or mon-fri.
          maxLength: 100
          type:
            - string
            - "null"
        from_ms:
          description: The period's start, a multiple of the city's history_bin_s.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type: integer
        generation:
          description: "With one query: which of those that have had its id. By default the one that exists now."
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        group_by:
          description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00, in the zone tz."
          enum:
            - hour
            - weekday_hour
          type:
            - string
            - "null"
        hours:
          description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          maxLength: 100
          type:
            - string
            - "null"
        partial:
          description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
          type:
            - boolean
            - "null"
        quantiles:
          description: By default each query's own.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        queries:
          description: None means all that keep history.
          items:
            type: string
          maxItems: 250000
          type:
            - array
            - "null"
        segments:
          description: Of the queries on a network, only these segments, in this order. If no queries are named, the others are left out.
          items:
            type: string
          maxItems: 250000
          type:
            - array
            - "null"
        selector:
          description: "In place of queries: those whose labels match now. With queries on a network, it chooses among their segments."
          maxLength: 1000
          type:
            - string
            - "null"
        step_s:
          description: By default there is one answer for the whole span.
          format: int64
          maximum: 7258118400
          minimum: 1
          type:
            - integer
            - "null"
        thresholds_mps:
          description: By default each query's own.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        to_ms:
          description: The period's end, which is not part of it.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type: integer
        tz:
          description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          maxLength: 100
          type:
            - string
            - "null"
      required:
        - from_ms
        - to_ms
      type: object
    Import:
      additionalProperties: false
      properties:
        keep_readings:
          description: Bins without readings replace nothing. They only stand where no other bin does.
          type:
            - boolean
            - "null"
        queries:
          items:
            $ref: "#/components/schemas/ImportedQuery"
          type: array
      required:
        - queries
      type: object
    ImportResult:
      additionalProperties: false
      properties:
        recorded:
          additionalProperties:
            items:
              format: int64
              type: integer
            type:
              - array
              - "null"
          description: By query, the start_ms of the bins that the cluster has recorded itself, or can still record, in the order of the request.
          type: object
      required:
        - recorded
      type: object
    ImportedBin:
      additionalProperties: false
      properties:
        counts:
          description: How many readings had each speed.
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        observed:
          description: The share of the bin's readings that the counts are made from, if some could not be read. By default 1.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        speeds_cmps:
          description: In 0.01 m/s, ascending.
          items:
            format: int32
            maximum: 65535
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        start_ms:
          format: int64
          type: integer
      required:
        - start_ms
      type: object
    ImportedHour:
      additionalProperties: false
      properties:
        start_ms:
          description: Any time of the hour.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type: integer
      required:
        - start_ms
      type: object
    ImportedQuery:
      additionalProperties: false
      properties:
        bins:
          items:
            $ref: "#/components/schemas/ImportedBin"
          type: array
        first_generation:
          description: Of the query for which the bins were made. If another has the id now, the reply is 409.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        query:
          type: string
      required:
        - query
        - bins
      type: object
    ImportedSegments:
      additionalProperties: false
      properties:
        query:
          $ref: "#/components/schemas/BatchQuery"
        start_ms:
          description: Any time of the hour.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type: integer
      required:
        - query
        - start_ms
      type: object
    Job:
      additionalProperties: false
      properties:
        id:
          type: string
        progress:
          description: From 0 to 1.
          format: double
          type: number
      required:
        - id
        - progress
      type: object
    Late:
      additionalProperties: false
      properties:
        from_ms:
          description: The start of the second from which every reading has it. Absent while some group has yet to take up a raise.
          format: int64
          type:
            - integer
            - "null"
        late_s:
          description: For how many seconds after its seal a second's readings are still saved.
          format: int64
          type: integer
        partly_from_ms:
          description: Present if a fault has held up some groups. The others have it from this second on.
          format: int64
          type:
            - integer
            - "null"
      required:
        - late_s
      type: object
    LatestAnswers:
      additionalProperties: false
      properties:
        answers:
          items:
            $ref: "#/components/schemas/Answer"
          type: array
        left_out:
          anyOf:
            - $ref: "#/components/schemas/LeftOut"
            - type: "null"
          description: In a ranking.
        ranking:
          description: "With order=delay or share_of_limit: one for each answer."
          items:
            $ref: "#/components/schemas/Rank"
          type:
            - array
            - "null"
        total:
          description: How many queries match, and in a ranking have a rank. That may be more than the limit.
          format: int64
          type: integer
      required:
        - answers
        - total
      type: object
    LayoutStatus:
      additionalProperties: false
      properties:
        caught_up:
          type: boolean
        layout:
          format: int64
          type: integer
        territories:
          items:
            $ref: "#/components/schemas/TerritoryStatus"
          type:
            - array
            - "null"
      required:
        - layout
        - caught_up
        - territories
      type: object
    LeftOut:
      additionalProperties: false
      properties:
        doubtful:
          description: Readings may be missing, and those that were saved show no jam.
          format: int64
          type: integer
        mixed:
          description: Another road's readings are among the road's own.
          format: int64
          type: integer
        no_data:
          description: The answer is incomplete, withheld, a gap, overdue or not there yet.
          format: int64
          type: integer
        no_limit:
          description: The traffic moves, and the query has no limit.
          format: int64
          type: integer
        no_readings:
          description: No vehicle reported.
          format: int64
          type: integer
        thin:
          description: One vehicle can account for the figures.
          format: int64
          type: integer
      required:
        - thin
        - doubtful
        - mixed
        - no_limit
        - no_readings
        - no_data
      type: object
    Limits:
      additionalProperties: false
      properties:
        body_bytes:
          description: Of one request.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        bytes_in_per_s:
          description: Of bodies, streams and MQTT messages, at each node. A faster client is slowed down.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        bytes_out_per_s:
          description: Of replies and streams of answers, at each node. A faster client is slowed down.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        connections:
          description: Open at each node.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        followed:
          description: Queries in all those streams and exports together.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        history_per_s:
          description: Cell-seconds of saved readings that its new queries and questions may read, at each gateway.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        query_cost:
          description: The costs of all its queries added up, over the whole cluster. The cheapest query costs 1.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        questions:
          description: One-off questions under way at each gateway.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        requests_per_s:
          description: At each node.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        rules:
          description: Alert rules.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        stored_bytes_per_day:
          description: Bytes that its imports, and the records of its queries, may add to the store of history, at each gateway.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        subscribers:
          description: Streams of answers and exports, at each gateway.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
        vertices:
          description: Of one area.
          format: int64
          maximum: 1000000000000
          minimum: 0
          type:
            - integer
            - "null"
      type:
        - object
        - "null"
    Link:
      additionalProperties: false
      properties:
        mbit:
          format: double
          type: number
        options:
          items:
            $ref: "#/components/schemas/LinkOption"
          type:
            - array
            - "null"
        readings_per_s:
          format: int64
          type: integer
        width_mbit:
          format: double
          type: number
      required:
        - width_mbit
        - mbit
        - readings_per_s
        - options
      type: object
    LinkOption:
      additionalProperties: false
      properties:
        chosen:
          type: boolean
        error_budget:
          format: double
          type: number
        form:
          type: string
        mbit:
          format: double
          type: number
      required:
        - form
        - error_budget
        - mbit
        - chosen
      type: object
    Load:
      additionalProperties: false
      properties:
        cores:
          format: double
          type: number
        cores_limit:
          format: double
          type: number
        owned_per_s:
          format: int64
          type: integer
        received_per_s:
          format: int64
          type: integer
        refused_per_s:
          description: Shed, for lack of room.
          format: int64
          type: integer
        rejected_per_s:
          description: Called late, early, expired or invalid.
          format: int64
          type: integer
        replicated_per_s:
          format: int64
          type: integer
        station:
          format: int32
          type: integer
        uplink_bytes_per_s:
          format: double
          type: number
        uplink_limit_bytes_per_s:
          format: double
          type:
            - number
            - "null"
      required:
        - station
        - cores
        - cores_limit
        - uplink_bytes_per_s
        - received_per_s
        - owned_per_s
        - replicated_per_s
        - refused_per_s
        - rejected_per_s
      type: object
    Lost:
      additionalProperties: false
      properties:
        rules:
          description: The rules' ids. Each raises GridlineNoData until it is changed.
          items:
            type: string
          type: array
        segments:
          description: The segments' ids.
          items:
            type: string
          type: array
      required:
        - rules
        - segments
      type: object
    Manifest:
      additionalProperties: false
      properties:
        name:
          type:
            - string
            - "null"
        parts:
          items:
            $ref: "#/components/schemas/Part"
          type:
            - array
            - "null"
        start_ms:
          format: int64
          type: integer
      required:
        - start_ms
      type: object
    ManifestRequest:
      additionalProperties: false
      properties:
        from_ms:
          format: int64
          type: integer
        queries:
          items:
            $ref: "#/components/schemas/BatchQuery"
          type: array
        to_ms:
          format: int64
          type: integer
      required:
        - queries
        - from_ms
        - to_ms
      type: object
    Manifests:
      additionalProperties: false
      properties:
        bins:
          items:
            $ref: "#/components/schemas/Manifest"
          type:
            - array
            - "null"
      required:
        - bins
      type: object
    Mask:
      additionalProperties: false
      properties:
        from_ms:
          format: int64
          maximum: 253402300800000
          minimum: 0
          type: integer
        group:
          format: int64
          maximum: 2147483647
          minimum: 0
          type: integer
        to_ms:
          format: int64
          maximum: 253402300800000
          minimum: 0
          type: integer
      required:
        - group
        - from_ms
        - to_ms
      type: object
    Match:
      additionalProperties: false
      properties:
        query:
          description: The query's id.
          type: string
        segment:
          description: For a query on a network.
          type:
            - string
            - "null"
        since_ms:
          description: As for a rule on one query.
          format: int64
          type:
            - integer
            - "null"
        state:
          enum:
            - firing
            - pending
            - no_data
            - no_verdict
          type: string
      required:
        - query
        - state
      type: object
    Matches:
      additionalProperties: false
      properties:
        firing:
          format: int64
          type: integer
        no_data:
          format: int64
          type: integer
        no_traffic:
          format: int64
          type: integer
        no_verdict:
          format: int64
          type: integer
        normal:
          format: int64
          type: integer
        pending:
          format: int64
          type: integer
      required:
        - firing
        - pending
        - no_data
        - normal
        - no_traffic
        - no_verdict
      type: object
    Member:
      additionalProperties: true
      properties:
        coordinates: {}
        type:
          enum:
            - Polygon
            - MultiPolygon
            - LineString
            - MultiLineString
          type: string
      required:
        - type
        - coordinates
      type: object
    Merge:
      additionalProperties: false
      properties:
        checksum:
          description: Of the fingerprints.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        counts:
          contentEncoding: base64
          type:
            - string
            - "null"
        fingerprints:
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        fragment:
          description: The bin had other readings, so it counts as missing unless another import covers it.
          type:
            - boolean
            - "null"
        import:
          description: Tells imports apart.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        import_rows:
          description: In all the import's bins.
          format: int64
          type:
            - integer
            - "null"
        keep:
          description: The parts that stay, ascending.
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        manifest:
          type: string
        rows:
          description: "For the archive: the readings, without their vehicles."
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        rows_checksum:
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        traits:
          description: For each fingerprint, hashes of its reading's class, tag and heading. Absent if those are not known.
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        unread_sum:
          description: Of hashes of those rows' vehicles and times, by which their repair is known.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        unreadable:
          description: How many of its rows could not be read. Absent if that is not known.
          format: int32
          minimum: 0
          type:
            - integer
            - "null"
      required:
        - manifest
      type: object
    Network:
      additionalProperties: false
      properties:
        accuracy_m:
          description: The standard deviation of the readings' positions.
          format: double
          type: number
        created_ms:
          description: When it got this version.
          format: int64
          type: integer
        left_hand:
          description: Traffic keeps left.
          type:
            - boolean
            - "null"
        lost:
          anyOf:
            - $ref: "#/components/schemas/Lost"
            - type: "null"
          description: "In the reply to a put, for a token that may read: what rules name, and this map lacks."
        name:
          type: string
        owner:
          description: The name of the token that made it, unless that is the root token.
          type:
            - string
            - "null"
        segments:
          description: A street has one for each direction in which it may be driven.
          format: int64
          type: integer
        since_ms:
          description: Queries that are older than this version use it for the windows and bins that start from this time on.
          format: int64
          type: integer
        stale:
          description: The gateway could reach no leading coordinator, so it may have changed since.
          type:
            - boolean
            - "null"
        version:
          description: A digest of the map and its settings, as in each answer's network_version.
          type: string
      required:
        - name
        - version
        - segments
        - accuracy_m
        - created_ms
        - since_ms
      type: object
    NetworkMap:
      additionalProperties: false
      properties:
        accuracy_m:
          description: The standard deviation of the readings' positions, on each axis. By default the network's own, or 8.
          format: double
          maximum: 50
          minimum: 1
          type:
            - number
            - "null"
        left_hand:
          description: Traffic keeps left. By default as the network has it, or as in the city's time zone.
          type:
            - boolean
            - "null"
        streets:
          $ref: "#/components/schemas/Streets"
          description: As GET /v1/streets gives them.
      required:
        - streets
      type: object
    Networks:
      additionalProperties: false
      properties:
        networks:
          items:
            $ref: "#/components/schemas/Network"
          type: array
        queries:
          description: The ids of the queries that are on them.
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - networks
      type: object
    NewGraces:
      additionalProperties: false
      properties:
        graces_ms:
          description: The largest, less the city's grace_ms and rounded up to whole seconds, is the new late_s.
          items:
            format: int64
            type: integer
          maxItems: 6
          minItems: 1
          type: array
      required:
        - graces_ms
      type: object
    NewLate:
      additionalProperties: false
      properties:
        late_s:
          description: One that is no longer than the city's changes nothing.
          format: int64
          maximum: 21600
          minimum: 0
          type: integer
      required:
        - late_s
      type: object
    NodeStatus:
      additionalProperties: false
      properties:
        alive:
          type: boolean
        banned:
          type:
            - boolean
            - "null"
        drained:
          type:
            - boolean
            - "null"
        draining:
          type:
            - boolean
            - "null"
        history:
          type:
            - string
            - "null"
        http:
          type: string
        in_touch:
          type:
            - boolean
            - "null"
        in_touch_ms:
          format: int64
          type:
            - integer
            - "null"
        load:
          anyOf:
            - $ref: "#/components/schemas/Load"
            - type: "null"
        machine:
          type:
            - string
            - "null"
        name:
          type: string
        newest_version:
          description: The newest cluster version that its program knows.
          format: int64
          type:
            - integer
            - "null"
        repair:
          type:
            - string
            - "null"
        role:
          type: string
        silent_ms:
          format: int64
          type: integer
        skew_ms:
          format: int64
          type: integer
        zone:
          type:
            - string
            - "null"
      required:
        - name
        - role
        - http
        - alive
        - silent_ms
        - skew_ms
      type: object
    Note:
      additionalProperties: false
      properties:
        data:
          contentEncoding: base64
          type: string
        day_ms:
          description: The start of any bin of the day.
          format: int64
          type: integer
      required:
        - day_ms
        - data
      type: object
    Offender:
      additionalProperties: false
      properties:
        answers:
          format: int64
          minimum: 0
          type: integer
        build_ms:
          format: int64
          type: integer
        delivery_ms:
          format: int64
          type: integer
        gateway_ms:
          format: int64
          type: integer
        node:
          type: string
        stage:
          type: string
        station_ms:
          format: int64
          type: integer
        worst_ms:
          format: int64
          type: integer
      required:
        - node
        - stage
        - answers
        - worst_ms
        - station_ms
        - delivery_ms
        - build_ms
        - gateway_ms
      type: object
    Part:
      additionalProperties: false
      properties:
        checksum:
          description: Of the fingerprints.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        fingerprints:
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        import:
          description: Tells imports apart.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        import_rows:
          description: In all the import's bins.
          format: int64
          type:
            - integer
            - "null"
        rows:
          description: "For the archive: the readings, without their vehicles."
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        rows_checksum:
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        traits:
          description: For each fingerprint, hashes of its reading's class, tag and heading. Absent if those are not known.
          items:
            $ref: "#/components/schemas/Extent"
          type:
            - array
            - "null"
        unread_sum:
          description: Of hashes of those rows' vehicles and times, by which their repair is known.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        unreadable:
          description: How many of its rows could not be read. Absent if that is not known.
          format: int32
          minimum: 0
          type:
            - integer
            - "null"
      type: object
    Plan:
      additionalProperties: false
      properties:
        cells:
          items:
            $ref: "#/components/schemas/CellPlan"
          type:
            - array
            - "null"
        deliveries:
          items:
            $ref: "#/components/schemas/Delivery"
          type:
            - array
            - "null"
        link:
          $ref: "#/components/schemas/Link"
        mode:
          type: string
      required:
        - mode
        - cells
        - deliveries
        - link
      type: object
    Query:
      additionalProperties: false
      properties:
        area:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: A polygon, taken exactly with its edges, or a line with width_m. It may reach beyond the city, but not lie wholly outside. It may have 100,000 vertices, of which a corridor has 11 for each segment. Its edges may enter cells 250,000 times, and 20,000 may cross one cell.
        backfill_from_ms:
          description: Its history is made from the archive, back to the bin that has this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        epsilon:
          description: The rank error allowed. 0 is exact.
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        grace_ms:
          description: The city's grace_ms, which is the default, plus any whole seconds up to its late_s. Each window is answered so long after its end, which is its cut-off.
          format: int64
          minimum: 1
          type:
            - integer
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        history:
          description: Whether its readings are summed in bins and kept. By default true.
          type:
            - boolean
            - "null"
        labels:
          additionalProperties:
            type: string
          description: What selectors choose it by. A name is up to 63 of a-z, A-Z, 0-9 and _, and begins with no digit. A value is up to 100 characters, and an empty one is no label.
          maxProperties: 16
          type:
            - object
            - "null"
        limit_mps:
          description: The posted speed limit, for maps and charts. It changes no answer.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        min_count:
          description: An answer over fewer readings is withheld. It counts readings, of which one vehicle can send 60 in a minute.
          exclusiveMaximum: 9223372036854776000
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          description: "Slower readings are left out. They are left out of count too. Speeds are saved in hundredths, so give it in hundredths: 8.33 for 30 km/h."
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          description: The name of a road that is too close for its readings, with their position errors, to be kept out of the area. The answers are of both roads' traffic, so they get no colour, rank or verdict.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          description: What people call it. It need not be unique.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        network:
          description: "In place of area: the name of a road network. The query then has an answer for each of its segments."
          maxLength: 200
          type:
            - string
            - "null"
        patience_s:
          description: "How long after a window's end missing data is waited for. By default 5. With a late_s it counts from the cut-off. Otherwise a long grace_ms does not use it up: after the seal, the patience less 500 ms is left, up to 3 s. If no merger answers, a gap comes 3 to 8 s after it."
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          description: "Each from 0 to 1: 0.85 is the 85th percentile."
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        refresh_s:
          description: Windows end at multiples of this.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          description: The corridor's whole width, when the area is a LineString or a MultiLineString.
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          description: Each answer covers so many seconds, from its end less this, up to but not including its end. It is at most the city's retention_s.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
      required:
        - quantiles
        - window_s
        - refresh_s
        - epsilon
      type: object
    QueryList:
      additionalProperties: false
      properties:
        queries:
          items:
            $ref: "#/components/schemas/Registered"
          type:
            - array
            - "null"
        skipped:
          description: "For a Collection: the indexes of the features that have no geometry, and so no query."
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        stale:
          description: No coordinator leads, so the newest changes may be missing.
          type:
            - boolean
            - "null"
        total:
          description: How many match, which may be more than the limit.
          format: int64
          type: integer
      required:
        - queries
        - total
      type: object
    QueryWithID:
      additionalProperties: false
      properties:
        area:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: A polygon, taken exactly with its edges, or a line with width_m. It may reach beyond the city, but not lie wholly outside. It may have 100,000 vertices, of which a corridor has 11 for each segment. Its edges may enter cells 250,000 times, and 20,000 may cross one cell.
        backfill_from_ms:
          description: Its history is made from the archive, back to the bin that has this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        epsilon:
          description: The rank error allowed. 0 is exact.
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        grace_ms:
          description: The city's grace_ms, which is the default, plus any whole seconds up to its late_s. Each window is answered so long after its end, which is its cut-off.
          format: int64
          minimum: 1
          type:
            - integer
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        history:
          description: Whether its readings are summed in bins and kept. By default true.
          type:
            - boolean
            - "null"
        id:
          type: string
        labels:
          additionalProperties:
            type: string
          description: What selectors choose it by. A name is up to 63 of a-z, A-Z, 0-9 and _, and begins with no digit. A value is up to 100 characters, and an empty one is no label.
          maxProperties: 16
          type:
            - object
            - "null"
        limit_mps:
          description: The posted speed limit, for maps and charts. It changes no answer.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        min_count:
          description: An answer over fewer readings is withheld. It counts readings, of which one vehicle can send 60 in a minute.
          exclusiveMaximum: 9223372036854776000
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          description: "Slower readings are left out. They are left out of count too. Speeds are saved in hundredths, so give it in hundredths: 8.33 for 30 km/h."
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          description: The name of a road that is too close for its readings, with their position errors, to be kept out of the area. The answers are of both roads' traffic, so they get no colour, rank or verdict.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          description: What people call it. It need not be unique.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        network:
          description: "In place of area: the name of a road network. The query then has an answer for each of its segments."
          maxLength: 200
          type:
            - string
            - "null"
        patience_s:
          description: "How long after a window's end missing data is waited for. By default 5. With a late_s it counts from the cut-off. Otherwise a long grace_ms does not use it up: after the seal, the patience less 500 ms is left, up to 3 s. If no merger answers, a gap comes 3 to 8 s after it."
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          description: "Each from 0 to 1: 0.85 is the 85th percentile."
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        refresh_s:
          description: Windows end at multiples of this.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          description: The corridor's whole width, when the area is a LineString or a MultiLineString.
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          description: Each answer covers so many seconds, from its end less this, up to but not including its end. It is at most the city's retention_s.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
      required:
        - id
        - quantiles
        - window_s
        - refresh_s
        - epsilon
      type: object
    Question:
      additionalProperties: false
      properties:
        area:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: As in a query.
        bbox:
          description: "With network: only the segments that reach into this box: west, south, east, north."
          items:
            format: double
            type: number
          maxItems: 4
          minItems: 4
          type:
            - array
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        days:
          description: Only the bins that start on these days, such as mon,tue or mon-fri.
          maxLength: 100
          type:
            - string
            - "null"
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        end_ms:
          description: The window's end. By default the end of the newest sealed second.
          format: int64
          minimum: 0
          multipleOf: 1000
          type:
            - integer
            - "null"
        epsilon:
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        from_ms:
          description: This, to_ms and step_s are multiples of the city's history_bin_s.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        group_by:
          description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
          enum:
            - hour
            - weekday_hour
          type:
            - string
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        hours:
          description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          maxLength: 100
          type:
            - string
            - "null"
        min_count:
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        network:
          description: "In place of area: a road network. The reply is then a list, with all steps of each segment in turn. It needs the archive."
          maxLength: 200
          type:
            - string
            - "null"
        partial:
          description: Answer from what is there. What is missing then counts 0 in observed. A step that has nothing is still incomplete.
          type:
            - boolean
            - "null"
        patience_s:
          description: How long the saved readings are waited for. By default 30.
          format: double
          maximum: 300
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        search:
          description: "With network: only the segments whose name or id contains these words."
          maxLength: 300
          type:
            - string
            - "null"
        segments:
          description: "With network: only these segments."
          items:
            type: string
          maxItems: 10000
          type:
            - array
            - "null"
        step_s:
          description: By default there is one answer for the whole span.
          format: int64
          maximum: 7258118400
          minimum: 1
          type:
            - integer
            - "null"
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        to_ms:
          description: The period's end, which is not part of it. A period may reach the present, and be 400 days long, or archive_days.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        tz:
          description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          maxLength: 100
          type:
            - string
            - "null"
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          description: Give this, or from_ms and to_ms.
          format: int64
          maximum: 3600
          minimum: 1
          type:
            - integer
            - "null"
      required:
        - quantiles
        - epsilon
      type: object
    Rank:
      additionalProperties: false
      properties:
        assumed_limit_mps:
          description: "For a jam on a street without a limit: the lowest that its kind of road usually has, which the other figures go by. That is 80 km/h for a motorway, 50 for a trunk road, 20 for a minor one, and otherwise 30."
          format: double
          type:
            - number
            - "null"
        delay:
          description: Readings a second, times the share of their time that they lose against the limit, with one stop left out. If every vehicle reports each second, it is the vehicle-hours lost in an hour.
          format: double
          type: number
        doubtful:
          description: The saved readings show a jam, but others may be missing. The answer's doubt says why.
          type:
            - boolean
            - "null"
        jam:
          description: It is a standstill, or share_of_limit is under 0.4, and at most 0.5 without one stop.
          type: boolean
        limit_mps:
          description: The posted limit, if the place has one.
          format: double
          type:
            - number
            - "null"
        name:
          description: The segment's or the query's name, or else its id.
          type: string
        query:
          description: The query's id.
          type: string
        segment:
          description: For a query on a network.
          type:
            - string
            - "null"
        share_of_limit:
          description: The mean speed, with standing vehicles counted, over the limit. It is 0 in a standstill.
          format: double
          type: number
        standstill:
          description: Nine readings in ten stand still.
          type: boolean
      required:
        - query
        - name
        - delay
        - share_of_limit
        - jam
        - standstill
      type: object
    Refusal:
      additionalProperties: false
      properties:
        detail:
          type: string
        id:
          type: string
        status:
          description: The HTTP status that a request for this query alone would have had.
          format: int64
          type: integer
      required:
        - id
        - status
        - detail
      type: object
    Refusals:
      additionalProperties: false
      properties:
        invalid:
          format: int64
          type: integer
        late:
          description: Those that a longer late_s could have saved.
          format: int64
          type: integer
        late_age_ms:
          description: Of the oldest that was late.
          format: int64
          type: integer
        misdated:
          description: Those that were early, or older than any late_s can be.
          format: int64
          type: integer
        received:
          description: All readings of that time.
          format: int64
          type: integer
      required:
        - received
        - late
        - misdated
        - invalid
        - late_age_ms
      type: object
    Registered:
      additionalProperties: false
      properties:
        area:
          anyOf:
            - $ref: "#/components/schemas/Geometry"
            - type: "null"
          description: A polygon, taken exactly with its edges, or a line with width_m. It may reach beyond the city, but not lie wholly outside. It may have 100,000 vertices, of which a corridor has 11 for each segment. Its edges may enter cells 250,000 times, and 20,000 may cross one cell.
        asked_min_count:
          description: The min_count that it was registered with, if archive_min_count has raised that.
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        backfill_from_ms:
          description: Its history is made from the archive, back to the bin that has this time.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        classes:
          description: Only readings of these classes are counted.
          items:
            enum:
              - other
              - car
              - truck
              - bus
              - tram
              - motorcycle
              - bicycle
            type: string
          maxItems: 32
          minItems: 1
          type:
            - array
            - "null"
        continues_history:
          description: A restore has given it the history of another query.
          type:
            - boolean
            - "null"
        cost:
          description: What it counts against that token's query_cost.
          format: int64
          type: integer
        created_ms:
          format: int64
          type: integer
        digest:
          description: Of the area, as in each answer.
          type: string
        direction:
          description: "For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."
          enum:
            - along
            - against
          type:
            - string
            - "null"
        epsilon:
          description: The rank error allowed. 0 is exact.
          format: double
          maximum: 0.5
          minimum: 0
          type: number
        first_end_ms:
          description: The end of the query's first window.
          format: int64
          type: integer
        first_generation:
          description: The generation before any change, or that of the query whose history it continues. Files of history have this one.
          format: int64
          minimum: 0
          type: integer
        generation:
          description: As in each answer.
          format: int64
          minimum: 0
          type: integer
        grace_ms:
          description: The city's grace_ms, which is the default, plus any whole seconds up to its late_s. Each window is answered so long after its end, which is its cut-off.
          format: int64
          minimum: 1
          type:
            - integer
            - "null"
        heading_deg:
          description: "Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."
          items:
            format: int64
            type: integer
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        history:
          description: Whether its readings are summed in bins and kept. By default true.
          type:
            - boolean
            - "null"
        id:
          type: string
        labels:
          additionalProperties:
            type: string
          description: What selectors choose it by. A name is up to 63 of a-z, A-Z, 0-9 and _, and begins with no digit. A value is up to 100 characters, and an empty one is no label.
          maxProperties: 16
          type:
            - object
            - "null"
        limit_mps:
          description: The posted speed limit, for maps and charts. It changes no answer.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        may_be_floor:
          description: Its min_count may have been given it by archive_min_count, under a version that did not keep what was asked for.
          type:
            - boolean
            - "null"
        min_count:
          description: An answer over fewer readings is withheld. It counts readings, of which one vehicle can send 60 in a minute.
          exclusiveMaximum: 9223372036854776000
          format: int64
          minimum: 0
          type:
            - integer
            - "null"
        min_speed_mps:
          description: "Slower readings are left out. They are left out of count too. Speeds are saved in hundredths, so give it in hundredths: 8.33 for 30 km/h."
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        mixed_with:
          description: The name of a road that is too close for its readings, with their position errors, to be kept out of the area. The answers are of both roads' traffic, so they get no colour, rank or verdict.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        name:
          description: What people call it. It need not be unique.
          maxLength: 300
          pattern: ^[^\x00-\x1f\x7f-\x9f]*$
          patternDescription: free of control characters
          type:
            - string
            - "null"
        network:
          description: "In place of area: the name of a road network. The query then has an answer for each of its segments."
          maxLength: 200
          type:
            - string
            - "null"
        osm_way_ids:
          description: "With segment: the ways of OpenStreetMap that its street is part of."
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        owner:
          description: The name of the token that made it, unless that is the root token.
          type:
            - string
            - "null"
        patience_s:
          description: "How long after a window's end missing data is waited for. By default 5. With a late_s it counts from the cut-off. Otherwise a long grace_ms does not use it up: after the seal, the patience less 500 ms is left, up to 3 s. If no merger answers, a gap comes 3 to 8 s after it."
          format: double
          maximum: 3600
          minimum: 0
          type:
            - number
            - "null"
        quantiles:
          description: "Each from 0 to 1: 0.85 is the 85th percentile."
          items:
            format: double
            type: number
          maxItems: 128
          minItems: 1
          type: array
        refresh_s:
          description: Windows end at multiples of this.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
        segment:
          description: Only in a list with segments=true. The name, limit_mps, labels, area and thresholds_mps are then the segment's.
          type:
            - string
            - "null"
        stale:
          description: The gateway could reach no leading coordinator, so the query may have been deleted since.
          type:
            - boolean
            - "null"
        tags:
          description: Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters.
          items:
            type: string
          maxItems: 256
          minItems: 1
          type:
            - array
            - "null"
        thresholds_mps:
          description: Speeds from 0 to 163.8. Each answer gives the share above each.
          items:
            format: double
            type: number
          maxItems: 128
          type:
            - array
            - "null"
        usage:
          anyOf:
            - $ref: "#/components/schemas/Usage"
            - type: "null"
          description: What it takes at the mergers. It is absent until one has counted it, and in the reply to a registration.
        weight:
          description: By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often.
          enum:
            - time
            - distance
          type:
            - string
            - "null"
        width_m:
          description: The corridor's whole width, when the area is a LineString or a MultiLineString.
          exclusiveMinimum: 0
          format: double
          type:
            - number
            - "null"
        window_s:
          description: Each answer covers so many seconds, from its end less this, up to but not including its end. It is at most the city's retention_s.
          format: int64
          maximum: 3600
          minimum: 1
          type: integer
      required:
        - id
        - first_end_ms
        - created_ms
        - generation
        - first_generation
        - digest
        - cost
        - quantiles
        - window_s
        - refresh_s
        - epsilon
      type: object
    Reliability:
      additionalProperties: false
      properties:
        assumed_limit:
          description: As for a route.
          type:
            - boolean
            - "null"
        delay_s:
          description: The mean less free_flow_s, or 0.
          format: double
          type:
            - number
            - "null"
        end_ms:
          description: Its end.
          format: int64
          type: integer
        free_flow_s:
          description: At the limits.
          format: double
          type: number
        length_m:
          description: The route's length.
          format: double
          type: number
        lottr:
          description: "The level of travel time reliability: the greatest of the periods'. Under 1.5 is reliable. Absent unless each period that was selected has one."
          format: double
          type:
            - number
            - "null"
        map_changed:
          description: The route or its limits changed within the period. length_m and free_flow_s are then the last, and each quarter hour is held against its own.
          type:
            - boolean
            - "null"
        mean_at_least:
          description: Some had a jam, which may be another road's, and no estimate. So the mean, the delay and the travel time index may be too low.
          type:
            - boolean
            - "null"
        mean_s:
          description: Of those that have an estimate, and of the jammed ones by their measured speeds.
          format: double
          type:
            - number
            - "null"
        p50_s:
          description: The median of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        p80_s:
          description: The 80th percentile of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        p95_s:
          description: The 95th percentile of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        periods:
          description: Those of 23 CFR 490.511 that have a selected quarter hour, by the local clock.
          items:
            $ref: "#/components/schemas/ReliabilityPeriod"
          type: array
        planning_time_index:
          description: p95_s over free_flow_s.
          format: double
          type:
            - number
            - "null"
        quarter_hours:
          description: How many have an estimate.
          format: int64
          type: integer
        start_ms:
          description: The start of the window or period.
          format: int64
          type: integer
        travel_time_index:
          description: The mean over free_flow_s.
          format: double
          type:
            - number
            - "null"
        without:
          additionalProperties:
            format: int64
            type: integer
          description: How many have none, by the reason, or by doubt if readings may be missing. Blocked and mixed ones, and those with few readings beside a jam, count as the slowest in percentiles, and the others are left out.
          type:
            - object
            - "null"
      required:
        - start_ms
        - end_ms
        - length_m
        - free_flow_s
        - periods
        - quarter_hours
      type: object
    ReliabilityPeriod:
      additionalProperties: false
      properties:
        days:
          enum:
            - mon-fri
            - sat-sun
          type: string
        delay_s:
          description: The mean less free_flow_s, or 0.
          format: double
          type:
            - number
            - "null"
        hours:
          enum:
            - 6-10
            - 10-16
            - 16-20
            - 6-20
          type: string
        lottr:
          description: p80_s over p50_s, each to the nearest second.
          format: double
          type:
            - number
            - "null"
        mean_at_least:
          description: Some had a jam, which may be another road's, and no estimate. So the mean, the delay and the travel time index may be too low.
          type:
            - boolean
            - "null"
        mean_s:
          description: Of those that have an estimate, and of the jammed ones by their measured speeds.
          format: double
          type:
            - number
            - "null"
        p50_s:
          description: The median of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        p80_s:
          description: The 80th percentile of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        p95_s:
          description: The 95th percentile of the quarter hours' estimates. It needs 20 of them.
          format: double
          type:
            - number
            - "null"
        planning_time_index:
          description: p95_s over free_flow_s.
          format: double
          type:
            - number
            - "null"
        quarter_hours:
          description: How many have an estimate.
          format: int64
          type: integer
        travel_time_index:
          description: The mean over free_flow_s.
          format: double
          type:
            - number
            - "null"
        without:
          additionalProperties:
            format: int64
            type: integer
          description: How many have none, by the reason, or by doubt if readings may be missing. Blocked and mixed ones, and those with few readings beside a jam, count as the slowest in percentiles, and the others are left out.
          type:
            - object
            - "null"
      required:
        - days
        - hours
        - quarter_hours
      type: object
    Revision:
      additionalProperties: false
      properties:
        revision:
          format: int64
          type: integer
      required:
        - revision
      type: object
    Road:
      additionalProperties: false
      properties:
        area:
          $ref: "#/components/schemas/Geometry"
          description: A LineString or a MultiLineString.
        width_m:
          format: double
          maximum: 100
          minimum: 1
          type: number
      required:
        - area
        - width_m
      type: object
    Route:
      additionalProperties: false
      properties:
        assumed_limit:
          description: Some segment has no posted limit, and takes the lowest that its kind of road usually has.
          type:
            - boolean
            - "null"
        free_flow_s:
          description: At the limits.
          format: double
          type: number
        length_m:
          description: The route's length.
          format: double
          type: number
        line:
          $ref: "#/components/schemas/StreetLine"
          description: The route as a GeoJSON line.
        segments:
          description: Their ids, in the order of travel.
          items:
            type: string
          type: array
        streets:
          description: The names of its streets, in order.
          items:
            type: string
          type: array
      required:
        - segments
        - streets
        - line
        - length_m
        - free_flow_s
      type: object
    Rule:
      additionalProperties: false
      properties:
        above_mps:
          description: Fire when the percentile or the mean is surely above this.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        above_share:
          description: Fire when that share is surely above this.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        above_share_of_limit:
          description: "In place of above_mps: this share of the query's limit_mps, such as 1.2."
          exclusiveMinimum: 0
          format: double
          maximum: 5
          type:
            - number
            - "null"
        below_mps:
          description: Fire when the percentile or the mean is surely below this. Give this or above_mps.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        below_share:
          description: Fire when that share is surely below this. Give this or above_share.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        below_share_of_limit:
          description: "In place of below_mps: this share of the query's limit_mps, such as 0.4. A street without one takes the lowest limit that its kind of road usually has."
          exclusiveMinimum: 0
          format: double
          maximum: 5
          type:
            - number
            - "null"
        below_share_of_usual:
          description: "In place of below_mps: this share of the same figure in the same hour of the last 14 days, on working days or on weekends. With bottleneck: a segment is slow only below this share of its usual mean too. A place with under 20 such readings has no usual speed: a bottleneck there goes by the limit, and another rule gives no verdict. The rule may watch 50,000 places, and lacks data while history cannot be read."
          exclusiveMinimum: 0
          format: double
          maximum: 1
          type:
            - number
            - "null"
        bottleneck:
          description: "With a query on a network: fire once for each bottleneck, in place of a speed of each segment."
          type:
            - boolean
            - "null"
        by_time:
          description: "With mean: count each reading once, whatever the query's weight, as the ranking does. By distance, a few fast vehicles outweigh a queue."
          type:
            - boolean
            - "null"
        hold_s:
          description: "How long the breach, or a lack of data, must last. For slow traffic it goes by the readings: the alert needs a reading that is so much newer than those that began the breach, and can fire one refresh later. A lack of data must last at least 10 s."
          format: int64
          maximum: 86400
          minimum: 0
          type:
            - integer
            - "null"
        labels:
          additionalProperties:
            type: string
          description: Added to each alert, for routing, beside the query's own.
          maxProperties: 32
          type:
            - object
            - "null"
        mean:
          description: Evaluate the mean in place of a percentile.
          type:
            - boolean
            - "null"
        min_length_m:
          description: "With bottleneck: only once its queue is so long."
          format: double
          maximum: 1000000
          minimum: 0
          type:
            - number
            - "null"
        quantile:
          description: One of the query's quantiles, unless the rule is on the mean or on a share.
          format: double
          maximum: 1
          minimum: 0
          type:
            - number
            - "null"
        query:
          description: Give this or selector. For a query on a network, each segment has its own state and alerts, and a selector may choose among them.
          maxLength: 200
          minLength: 1
          type:
            - string
            - "null"
        report_s:
          description: The longest time between a vehicle's reports. A silence of over twice that, and over 5 s, starts a jam's hold time again. It is at most the query's window, which is the default. Without it, vehicles that report less often than every two windows are missed.
          format: int64
          maximum: 3600
          minimum: 0
          type:
            - integer
            - "null"
        segments:
          description: "With a query on a network: watch only the segments with these ids. By default all that the selector matches, or all."
          items:
            type: string
          maxItems: 1000
          type:
            - array
            - "null"
        selector:
          description: Watch every query and segment whose labels match, later ones too. Each has its own state and alerts. A match that is mixed, or lacks the rule's percentile or threshold, has no_verdict. A cluster may have 100 such rules, with two million matches in all.
          maxLength: 1000
          type:
            - string
            - "null"
        threshold_mps:
          description: One of the query's thresholds. Evaluate the share above it in place of a percentile.
          format: double
          maximum: 163.8
          minimum: 0
          type:
            - number
            - "null"
        webhook:
          description: URL to which alerts are posted, such as Alertmanager's /api/v2/alerts. The operator must have allowed it.
          maxLength: 2000
          type:
            - string
            - "null"
        webhook_format:
          description: By default alertmanager for a URL that ends in /api/v2/alerts, slack for hooks.slack.com, and otherwise plain.
          enum:
            - plain
            - alertmanager
            - slack
          type:
            - string
            - "null"
      type: object
    Sampling:
      additionalProperties: false
      properties:
        above:
          description: One for each of its shares.
          items:
            items:
              format: double
              type: number
            maxItems: 2
            minItems: 2
            type:
              - array
              - "null"
          type:
            - array
            - "null"
        mean_mps:
          description: A low and a high end, which hold the mean of all traffic about nine times in ten.
          items:
            format: double
            type: number
          maxItems: 2
          minItems: 2
          type:
            - array
            - "null"
        values_mps:
          description: One for each of the answer's values.
          items:
            items:
              format: double
              type: number
            maxItems: 2
            minItems: 2
            type:
              - array
              - "null"
          type: array
      required:
        - mean_mps
        - values_mps
      type: object
    Share:
      additionalProperties: false
      properties:
        high:
          description: The exact share is at most this, which is within twice epsilon of low.
          format: double
          type: number
        low:
          description: The exact share is at least this.
          format: double
          type: number
        share:
          description: The share of the weight that is strictly faster, from 0 to 1.
          format: double
          type: number
        speed_mps:
          description: One of the query's thresholds, rounded to 0.01.
          format: double
          type: number
      required:
        - speed_mps
        - share
        - low
        - high
      type: object
    SlowAnswers:
      additionalProperties: false
      properties:
        answers:
          format: int64
          minimum: 0
          type: integer
        by_stage:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
          type:
            - object
            - "null"
        offenders:
          items:
            $ref: "#/components/schemas/Offender"
          type:
            - array
            - "null"
      required:
        - answers
      type: object
    SourceStatus:
      additionalProperties: false
      properties:
        name:
          type: string
        silent:
          type: boolean
        token:
          type:
            - string
            - "null"
      required:
        - name
        - silent
      type: object
    Span:
      additionalProperties: false
      properties:
        from_ms:
          format: int64
          maximum: 253402300800000
          minimum: 0
          type: integer
        to_ms:
          format: int64
          maximum: 253402300800000
          minimum: 0
          type: integer
      required:
        - from_ms
        - to_ms
      type: object
    Street:
      additionalProperties: false
      properties:
        geometry:
          $ref: "#/components/schemas/StreetLine"
        id:
          description: The ids of its segments in a network begin with this.
          type: string
        properties:
          $ref: "#/components/schemas/StreetProperties"
        type:
          enum:
            - Feature
          type: string
      required:
        - type
        - id
        - geometry
        - properties
      type: object
    StreetLine:
      additionalProperties: false
      properties:
        coordinates:
          items:
            items:
              format: double
              type: number
            maxItems: 2
            minItems: 2
            type:
              - array
              - "null"
          type: array
        type:
          enum:
            - LineString
          type: string
      required:
        - type
        - coordinates
      type: object
    StreetProperties:
      additionalProperties: false
      properties:
        closed:
          description: "Where routes may not go, such as: car,truck back 0-120; bus both 80-82. Each entry has some of car, truck and bus; along, back or both; and metres along the line. Readings are matched there all the same."
          type:
            - string
            - "null"
        from:
          description: The name of the street that it meets at or near its start.
          type:
            - string
            - "null"
        kind:
          description: Its segments have this as their label road.
          enum:
            - motorway
            - trunk
            - primary
            - secondary
            - tertiary
            - minor
          type: string
        limit_back_mps:
          description: The posted limit against the line, if it is known.
          format: double
          type:
            - number
            - "null"
        limit_bus_mps:
          description: The limit for buses, if they have their own.
          format: double
          type:
            - number
            - "null"
        limit_mps:
          description: The posted limit along the line, if it is known.
          format: double
          type:
            - number
            - "null"
        limit_truck_mps:
          description: The limit for trucks, if they have their own.
          format: double
          type:
            - number
            - "null"
        name:
          description: The street's name, or else its number.
          type:
            - string
            - "null"
        one_way:
          description: Traffic goes only as the line does.
          type:
            - boolean
            - "null"
        osm_way_ids:
          description: The ways of OpenStreetMap that it is part of, in the order of its line.
          items:
            format: int64
            type: integer
          type:
            - array
            - "null"
        ramp:
          description: It is a slip road. Without a posted limit, it is taken to be slow.
          type:
            - boolean
            - "null"
        to:
          description: The name of the street that it meets at or near its end.
          type:
            - string
            - "null"
      required:
        - kind
      type: object
    Streets:
      additionalProperties: false
      properties:
        credit:
          description: Whom a map of these streets must credit.
          type:
            - string
            - "null"
        features:
          description: Main roads come first.
          items:
            $ref: "#/components/schemas/Street"
          type: array
        total:
          description: How many match, which may be more than the limit.
          format: int64
          type: integer
        type:
          enum:
            - FeatureCollection
          type: string
      required:
        - type
        - total
        - features
      type: object
    Target:
      additionalProperties: false
      properties:
        labels:
          additionalProperties:
            type: string
          type: object
        targets:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - targets
        - labels
      type: object
    TerritoryStatus:
      additionalProperties: false
      properties:
        mergers:
          items:
            type: string
          type:
            - array
            - "null"
        stations:
          format: int64
          type: integer
      required:
        - mergers
        - stations
      type: object
    TimeZone:
      additionalProperties: false
      properties:
        time_zone:
          description: An IANA name, such as Europe/London. Empty if the city has none.
          maxLength: 100
          type: string
      required:
        - time_zone
      type: object
    Token:
      additionalProperties: false
      properties:
        created_ms:
          format: int64
          type: integer
        expires_ms:
          description: From then on it is refused, and its connections are closed. By default never.
          format: int64
          maximum: 7258118400000
          minimum: 0
          type:
            - integer
            - "null"
        limits:
          anyOf:
            - $ref: "#/components/schemas/Limits"
            - type: "null"
        made_by:
          description: The signed-in person who made it, perhaps through other tokens, as user:NAME.
          type:
            - string
            - "null"
        name:
          type: string
        rights:
          items:
            enum:
              - send
              - read
              - manage
              - administer
              - monitor
            type: string
          maxItems: 5
          minItems: 1
          type: array
        secret:
          description: "What goes after \"Authorization: Bearer\". It is shown only when the token is made."
          type:
            - string
            - "null"
      required:
        - name
        - created_ms
        - rights
      type: object
    TokenList:
      additionalProperties: false
      properties:
        tokens:
          items:
            $ref: "#/components/schemas/Token"
          type:
            - array
            - "null"
      required:
        - tokens
      type: object
    TravelTime:
      additionalProperties: false
      properties:
        assumed_limit:
          description: As for a route.
          type:
            - boolean
            - "null"
        delay_s:
          description: The estimate less free_flow_s, or 0.
          format: double
          type:
            - number
            - "null"
        doubt:
          description: The reasons for doubt of all the answers that it rests on.
          items:
            type: string
          type:
            - array
            - "null"
        end_ms:
          description: Its end.
          format: int64
          type: integer
        estimate_s:
          description: The sum of each segment's length over its mean speed by time. One without readings of its own takes its limit.
          format: double
          type:
            - number
            - "null"
        free_flow_s:
          description: At the limits.
          format: double
          type: number
        length_m:
          description: The route's length.
          format: double
          type: number
        length_with_readings:
          description: As a share of the length.
          format: double
          type: number
        reason:
          description: Why there is no estimate.
          enum:
            - no_data
            - blocked
            - changing
            - mixed
            - few_readings
          type:
            - string
            - "null"
        segment:
          description: The first segment to which the reason applies, unless that is the whole route.
          type:
            - string
            - "null"
        start_ms:
          description: The start of the window or period.
          format: int64
          type: integer
        thin:
          description: One vehicle can account for the readings of over half of the length.
          type:
            - boolean
            - "null"
        travel_time_index:
          description: The estimate over free_flow_s.
          format: double
          type:
            - number
            - "null"
      required:
        - start_ms
        - end_ms
        - free_flow_s
        - length_m
        - length_with_readings
      type: object
    Usage:
      additionalProperties: false
      properties:
        cores:
          description: Its measured work, in cores. For a suspended query, what it would take.
          format: double
          type: number
        full_memory_bytes:
          description: The memory that it takes once its window is full.
          format: int64
          type: integer
        memory_bytes:
          description: The memory that it takes now, at one merger of each pair.
          format: int64
          type: integer
        reason:
          description: Why it is deferred or suspended.
          type:
            - string
            - "null"
        service:
          description: A deferred query is answered after the others. A suspended one gets gaps until there is room for it. It is deferred if it takes over 10 ms a second, and always suspended if it takes over half a core. Mergers that are short suspend first the newest queries, then those that have just grown, and then the most expensive.
          enum:
            - prompt
            - deferred
            - suspended
          type: string
      required:
        - cores
        - memory_bytes
        - full_memory_bytes
        - service
      type: object
    Value:
      additionalProperties: false
      properties:
        high_mps:
          description: The exact percentile is at most this.
          format: double
          type: number
        low_mps:
          description: The exact percentile is at least this.
          format: double
          type: number
        quantile:
          description: One of the query's quantiles.
          format: double
          type: number
        speed_mps:
          description: The percentile, within the answer's error.
          format: double
          type: number
      required:
        - quantile
        - speed_mps
        - low_mps
        - high_mps
      type: object
    Verdict:
      additionalProperties: false
      properties:
        assumed_limit_mps:
          description: As in a ranking.
          format: double
          type:
            - number
            - "null"
        delay:
          description: As in a ranking.
          format: double
          type:
            - number
            - "null"
        jam:
          description: The readings show a standstill, or a mean speed under 40% of the limit, which is at most 50% without one stop. If traffic is unobserved, other readings may be missing.
          type: boolean
        mean_by_time_mps:
          description: The mean of the readings, each counted once, whatever the query's weight. Only if traffic is moving or standstill, or it is a jam.
          format: double
          type:
            - number
            - "null"
        share_of_limit:
          description: As in a ranking. Absent if the answer has no rank.
          format: double
          type:
            - number
            - "null"
        traffic:
          description: It is moving also in a jam that crawls. It is thin if one vehicle's stop can explain the answer, and unobserved if the answer is in doubt. It is no_traffic only if a final answer has no readings and no doubt. It is stale if the next answer is over 10 s overdue, and no_data for any other answer without a figure.
          enum:
            - standstill
            - moving
            - no_traffic
            - thin
            - mixed
            - unobserved
            - stale
            - no_data
          type: string
      required:
        - traffic
        - jam
      type: object
    WatchRequest:
      additionalProperties: false
      properties:
        after_ms:
          description: Start with the windows that end after this time.
          format: int64
          type:
            - integer
            - "null"
        after_ms_of:
          additionalProperties:
            format: int64
            type: integer
          description: The end of the last window received of each query, so that none is repeated.
          type:
            - object
            - "null"
        bbox:
          description: "Likewise, only the segments whose own box touches this one: west, south, east, north."
          items:
            format: double
            type: number
          maxItems: 4
          minItems: 4
          type:
            - array
            - "null"
        format:
          description: Server-sent events, which is the default, or an Apache Arrow stream.
          enum:
            - events
            - arrow
          type:
            - string
            - "null"
        generation_of:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
          description: The generation of each of those windows. A query that has since been made again then starts with its first window.
          type:
            - object
            - "null"
        keep_alive_ms:
          description: Write a comment after so much silence. By default 5000.
          format: int64
          maximum: 60000
          minimum: 20
          type:
            - integer
            - "null"
        last_event_id:
          description: The id of the last event received, as in the header Last-Event-ID.
          pattern: ^[0-9]{1,18}(-[0-9]{1,19}){0,9}$
          type:
            - string
            - "null"
        pauses:
          description: In a stream of events, write no keep-alives while no window is due, and announce each such pause.
          type:
            - boolean
            - "null"
        queries:
          description: None means all of them, later ones too.
          items:
            type: string
          maxItems: 1000000
          type:
            - array
            - "null"
        search:
          description: Likewise, only the segments whose name or id contains each of these words.
          maxLength: 200
          type:
            - string
            - "null"
        segments:
          description: Of queries on a network, only the segments with these ids. If no queries are named, this, bbox and search leave out those that are on none.
          items:
            type: string
          maxItems: 100000
          type:
            - array
            - "null"
        selector:
          description: "In place of queries: each query for as long as its labels match, later ones too. With queries on a network, it chooses among their segments."
          maxLength: 1000
          type:
            - string
            - "null"
        unless_isolated:
          description: Refuse with 503 if this gateway is out of touch with the mergers.
          type:
            - boolean
            - "null"
      type: object
  securitySchemes:
    token:
      scheme: bearer
      type: http
info:
  description: Standing percentile queries over live vehicle speeds, with guaranteed bounds.
  title: Gridline
  version: "1"
openapi: 3.1.0
paths:
  /v1/admin/revision:
    get:
      operationId: get-admin-revision
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Revision"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Show the revision for a change of tokens, nodes or groups
  /v1/alerts:
    get:
      operationId: list-alerts
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AlertList"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: List the rules and their states
  /v1/alerts/{id}:
    delete:
      operationId: delete-rule
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Remove a rule, and resolve its alerts
    get:
      operationId: get-alert
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: "With a selector: list at most so many queries."
          explode: false
          in: query
          name: limit
          schema:
            default: 1000
            description: "With a selector: list at most so many queries."
            format: int64
            maximum: 100000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Alert"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show a rule and its state
    put:
      description: The same body again is harmless; another body under the same id is a conflict.
      operationId: put-rule
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Change the rule if it exists with another body. Its alerts are resolved, and it starts afresh.
          explode: false
          in: query
          name: replace
          schema:
            description: Change the rule if it exists with another body. Its alerts are resolved, and it starts afresh.
            type: boolean
        - description: Accept the rule even if its query is gone, or lacks what it is on, as when a backup is restored.
          explode: false
          in: query
          name: idle
          schema:
            description: Accept the rule even if its query is gone, or lacks what it is on, as when a backup is restored.
            type: boolean
        - description: When the backup was taken from which the rule is restored. Its webhook is told that earlier alerts will get no resolution.
          explode: false
          in: query
          name: backup_ms
          schema:
            description: When the backup was taken from which the rule is restored. Its webhook is told that earlier alerts will get no resolution.
            format: int64
            minimum: 0
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Rule"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Alert"
          description: OK
        "201":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Alert"
          description: The rule is new.
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
            - manage
      summary: Make an alert rule
  /v1/answers:
    get:
      description: Every window of each query comes once and in order. The stream ends when all the queries named have been deleted.
      operationId: watch
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
            maxLength: 1000
            type: string
        - description: "Only the segments whose own box touches this one: west, south, east, north."
          explode: false
          in: query
          name: bbox
          schema:
            description: "Only the segments whose own box touches this one: west, south, east, north."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only the segments whose name or id contains each of these words.
          explode: false
          in: query
          name: search
          schema:
            description: Only the segments whose name or id contains each of these words.
            maxLength: 200
            type: string
        - description: Start with the windows that end after this time.
          explode: false
          in: query
          name: after_ms
          schema:
            description: Start with the windows that end after this time.
            format: int64
            type: integer
        - description: Write a comment after so much silence. By default 5000.
          explode: false
          in: query
          name: keep_alive_ms
          schema:
            description: Write a comment after so much silence. By default 5000.
            format: int64
            maximum: 60000
            minimum: 20
            type: integer
        - description: Server-sent events, which is the default, or an Apache Arrow stream.
          explode: false
          in: query
          name: format
          schema:
            description: Server-sent events, which is the default, or an Apache Arrow stream.
            enum:
              - events
              - arrow
            type: string
        - description: Resumes exactly for one query. For several it may repeat answers.
          in: header
          name: Last-Event-ID
          schema:
            description: Resumes exactly for one query. For several it may repeat answers.
            pattern: ^[0-9]{1,18}(-[0-9]{1,19}){0,9}$
            type: string
      responses:
        "200":
          content:
            application/vnd.apache.arrow.stream:
              schema:
                type: string
            text/event-stream:
              schema:
                type: string
          description: Server-sent events, the data of each being one Answer in JSON; or Arrow record batches with a row for each answer.
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Stream answers
    post:
      operationId: watch-many
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/WatchRequest"
        required: true
      responses:
        "200":
          content:
            application/vnd.apache.arrow.stream:
              schema:
                type: string
            text/event-stream:
              schema:
                type: string
          description: Server-sent events, the data of each being one Answer in JSON; or Arrow record batches with a row for each answer.
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Stream answers, from a position for each query
  /v1/ask:
    post:
      description: A window gets one answer, and a period a list. A gateway takes 16 questions at a time. A question that takes over 3 s gets 202, with its job's path in Location. A step is incomplete if the archive lacks any of its seconds, or any second in which its late readings could have arrived. So is time before the cluster began, unless it was imported or continued. While the store fails, a period gets 503, and the stations answer a window that is within their retention.
      operationId: ask
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Question"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Answer"
                  - $ref: "#/components/schemas/History"
          description: The answer for a window, or the answers for a period
          headers:
            Location:
              schema:
                description: "With 202: the path of the job, at this gateway."
                type: string
        "202":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Job"
          description: The answers are not ready. Get them from the path in Location, at the same gateway.
          headers:
            Location:
              schema:
                type: string
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
            - manage
      summary: Ask once about a window, or about any period in the archive
  /v1/ask/{id}:
    delete:
      operationId: delete-job
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 100
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
            - manage
      summary: Cancel a long question
    get:
      description: "It waits up to a second for the answers. Ask the gateway that has the job, with the same token. A job that nobody has asked about for ten minutes is forgotten, and so are all but the last 32 results. It is then 404: ask again."
      operationId: get-job
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 100
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/History"
          description: OK
          headers:
            Location:
              schema:
                description: "With 202: the path of the job, at this gateway."
                type: string
        "202":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Job"
          description: The answers are not ready. Get them from the path in Location, at the same gateway.
          headers:
            Location:
              schema:
                type: string
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
            - manage
      summary: Get the progress of a long question, or its answers
  /v1/audit:
    get:
      operationId: read-audit
      parameters:
        - description: Only entries with a greater number.
          explode: false
          in: query
          name: after
          schema:
            description: Only entries with a greater number.
            format: int64
            minimum: 0
            type: integer
        - description: Only those from this time on.
          explode: false
          in: query
          name: from_ms
          schema:
            description: Only those from this time on.
            format: int64
            minimum: 0
            type: integer
        - description: Only those of this token or person.
          explode: false
          in: query
          name: by
          schema:
            description: Only those of this token or person.
            maxLength: 200
            type: string
        - description: Only those whose action begins with this, such as query or query.delete.
          explode: false
          in: query
          name: action
          schema:
            description: Only those whose action begins with this, such as query or query.delete.
            maxLength: 100
            type: string
        - description: Only those about this id or name, without their other subjects.
          explode: false
          in: query
          name: subject
          schema:
            description: Only those about this id or name, without their other subjects.
            maxLength: 200
            type: string
        - description: A page has fewer if they have very many subjects.
          explode: false
          in: query
          name: limit
          schema:
            default: 1000
            description: A page has fewer if they have very many subjects.
            format: int64
            maximum: 10000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AuditPage"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: List who changed what, the oldest first
  /v1/cells:
    get:
      description: It is over the readings of the last few seconds, and has no error bound. A token that may not manage is shown only the cells with at least 10 readings.
      operationId: cells
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Cells"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show each cell's current median speed, for a map
  /v1/city:
    get:
      operationId: city
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/City"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the city's box, stations, grid and settings
  /v1/cluster-version:
    put:
      description: The nodes then write the formats of this version, and earlier programs cannot come back. It is refused with 409 while any node's program does not know the version. The version never falls.
      operationId: finalize-upgrade
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ClusterVersion"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ClusterVersion"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Finalize an upgrade
  /v1/coordinators:
    patch:
      description: The change takes some seconds, in which none leads. It is made once coordinators in /v1/status shows it. A leader that is replaced before then forgets it, so send it again if that takes over 10 s. The same request again is harmless.
      operationId: change-coordinators
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CoordinatorChange"
        required: true
      responses:
        "202":
          description: Accepted
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Add, move and remove coordinators
  /v1/export:
    get:
      description: By default the last five minutes. A row for each percentile and each share of an ok answer, and one for each other answer.
      operationId: export
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
            maxLength: 1000
            type: string
        - description: "Only the segments whose own box touches this one: west, south, east, north."
          explode: false
          in: query
          name: bbox
          schema:
            description: "Only the segments whose own box touches this one: west, south, east, north."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only the segments whose name or id contains each of these words.
          explode: false
          in: query
          name: search
          schema:
            description: Only the segments whose name or id contains each of these words.
            maxLength: 200
            type: string
        - description: Start with the windows that end after this time.
          explode: false
          in: query
          name: after_ms
          schema:
            description: Start with the windows that end after this time.
            format: int64
            type: integer
        - explode: false
          in: query
          name: format
          schema:
            default: csv
            enum:
              - csv
              - parquet
            type: string
      responses:
        "200":
          content:
            application/vnd.apache.parquet:
              schema:
                type: string
            text/csv:
              schema:
                type: string
          description: The table.
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Download the answers that are kept, as a table
  /v1/graces:
    get:
      operationId: list-graces
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Graces"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Get grace_ms and late_s as lengths
    post:
      operationId: add-graces
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewGraces"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Graces"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Raise late_s to the largest of some lengths
  /v1/groups/{group}/mask:
    delete:
      operationId: unmask
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - description: The id of the group's station.
          in: path
          name: group
          required: true
          schema:
            description: The id of the group's station.
            format: int32
            maximum: 2147483647
            minimum: 0
            type: integer
        - description: The start, which is rounded down to a second.
          explode: false
          in: query
          name: from_ms
          required: true
          schema:
            description: The start, which is rounded down to a second.
            format: int64
            maximum: 253402300800000
            minimum: 0
            type: integer
        - description: The end, which is rounded up to a second. It may be in the future.
          explode: false
          in: query
          name: to_ms
          required: true
          schema:
            description: The end, which is rounded up to a second. It may be in the future.
            format: int64
            maximum: 253402300800000
            minimum: 1
            type: integer
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Count some masked seconds of a group again
    put:
      description: It hides the readings that arrived at the group in them, also late ones. Windows and bins that could have any are incomplete, from late_s earlier on. Nothing is deleted.
      operationId: mask
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - description: The id of the group's station.
          in: path
          name: group
          required: true
          schema:
            description: The id of the group's station.
            format: int32
            maximum: 2147483647
            minimum: 0
            type: integer
        - description: The start, which is rounded down to a second.
          explode: false
          in: query
          name: from_ms
          required: true
          schema:
            description: The start, which is rounded down to a second.
            format: int64
            maximum: 253402300800000
            minimum: 0
            type: integer
        - description: The end, which is rounded up to a second. It may be in the future.
          explode: false
          in: query
          name: to_ms
          required: true
          schema:
            description: The end, which is rounded up to a second. It may be in the future.
            format: int64
            maximum: 253402300800000
            minimum: 1
            type: integer
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Make some seconds of a group incomplete
  /v1/history:
    get:
      description: Queries that keep no history are left out. It gives at most 250,000 answers.
      operationId: find-history
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
        - description: Only those whose id comes later. Give the last id of one page to get the next.
          explode: false
          in: query
          name: after
          schema:
            description: Only those whose id comes later. Give the last id of one page to get the next.
            maxLength: 200
            type: string
        - description: "With after: the last segment of that page, if it had one."
          explode: false
          in: query
          name: after_segment
          schema:
            description: "With after: the last segment of that page, if it had one."
            maxLength: 220
            type: string
        - explode: false
          in: query
          name: from_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: to_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - description: By default there is one answer for the whole span.
          explode: false
          in: query
          name: step_s
          schema:
            description: By default there is one answer for the whole span.
            format: int64
            maximum: 7258118400
            minimum: 1
            type: integer
        - description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
          explode: false
          in: query
          name: group_by
          schema:
            description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
            enum:
              - hour
              - weekday_hour
            type: string
        - description: Only the bins that start on these days, such as mon,tue or mon-fri.
          explode: false
          in: query
          name: days
          schema:
            description: Only the bins that start on these days, such as mon,tue or mon-fri.
            maxLength: 100
            type: string
        - description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          explode: false
          in: query
          name: hours
          schema:
            description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
            maxLength: 100
            type: string
        - description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          explode: false
          in: query
          name: tz
          schema:
            description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
            maxLength: 100
            type: string
        - description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
          explode: false
          in: query
          name: partial
          schema:
            description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
            type: boolean
        - description: By default the query's own.
          explode: true
          in: query
          name: quantile
          schema:
            description: By default the query's own.
            items:
              format: double
              type: number
            maxItems: 128
            type:
              - array
              - "null"
        - description: By default the query's own.
          explode: true
          in: query
          name: threshold_mps
          schema:
            description: By default the query's own.
            items:
              format: double
              type: number
            maxItems: 128
            type:
              - array
              - "null"
        - description: Rank the queries over the whole period, as GET /v1/latest does for now. The limit is then by default 100, and at most 10,000.
          explode: false
          in: query
          name: order
          schema:
            description: Rank the queries over the whole period, as GET /v1/latest does for now. The limit is then by default 100, and at most 10,000.
            enum:
              - delay
              - share_of_limit
            type: string
        - description: With geojson, each answer is a feature with its query's geometry and flat properties.
          explode: false
          in: query
          name: format
          schema:
            description: With geojson, each answer is a feature with its query's geometry and flat properties.
            enum:
              - json
              - geojson
            type: string
        - description: Give each answer its verdict. Features always have it.
          explode: false
          in: query
          name: verdicts
          schema:
            description: Give each answer its verdict. Features always have it.
            type: boolean
      responses:
        "200":
          content:
            application/geo+json:
              schema:
                $ref: "#/components/schemas/AnswerFeatures"
            application/json:
              schema:
                $ref: "#/components/schemas/History"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Answer for any choice of bins, for the queries that a search finds
    post:
      description: It gives at most 250,000 answers.
      operationId: post-history
      parameters:
        - description: Rank the queries over the whole period, as GET /v1/latest does for now. The limit is then by default 100, and at most 10,000.
          explode: false
          in: query
          name: order
          schema:
            description: Rank the queries over the whole period, as GET /v1/latest does for now. The limit is then by default 100, and at most 10,000.
            enum:
              - delay
              - share_of_limit
            type: string
        - description: "With an order: how many to give."
          explode: false
          in: query
          name: limit
          schema:
            description: "With an order: how many to give."
            format: int64
            minimum: 1
            type: integer
        - description: With geojson, each answer is a feature with its query's geometry and flat properties.
          explode: false
          in: query
          name: format
          schema:
            description: With geojson, each answer is a feature with its query's geometry and flat properties.
            enum:
              - json
              - geojson
            type: string
        - description: Give each answer its verdict. Features always have it.
          explode: false
          in: query
          name: verdicts
          schema:
            description: Give each answer its verdict. Features always have it.
            type: boolean
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/HistoryRequest"
        required: true
      responses:
        "200":
          content:
            application/geo+json:
              schema:
                $ref: "#/components/schemas/AnswerFeatures"
            application/json:
              schema:
                $ref: "#/components/schemas/History"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Answer for any choice of bins, for many queries
  /v1/history/continue:
    post:
      description: This is what gridline restore calls. It can be repeated.
      operationId: continue-history
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Continuation"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Continued"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Continue an earlier cluster's history and archive, and give queries their bins
  /v1/history/deleted:
    get:
      operationId: list-deleted
      parameters:
        - description: Only those that had this id.
          explode: false
          in: query
          name: query
          schema:
            description: Only those that had this id.
            maxLength: 200
            type: string
        - description: Only those of an earlier generation.
          explode: false
          in: query
          name: before
          schema:
            description: Only those of an earlier generation.
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/DeletedQueries"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: List the deleted queries whose history is kept
  /v1/history/import:
    post:
      description: The reply is 204 if all were taken. A bin that the cluster records itself is not, and a reply of 200 lists those. Each bin replaces any earlier import of it. A query on a network takes no bins in this way. Each request makes a file for each day, and a day that has 500 files of one token replies 429 until it has been compacted.
      operationId: import-history
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Import"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ImportResult"
          description: OK
        "204":
          description: No Content
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Add bins that were made from old readings
  /v1/history/import/archive:
    post:
      description: It serves the command "gridline history import", and may change with that.
      operationId: archive-imported
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ImportedHour"
        required: true
      responses:
        "204":
          description: No Content
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Make the archive's files of an imported hour
  /v1/history/import/batches:
    post:
      description: It serves the command "gridline history import", and may change with that.
      operationId: import-batch
      parameters:
        - description: The call is about the archive, in place of any queries. That needs the right to administer.
          explode: false
          in: query
          name: archive
          schema:
            description: The call is about the archive, in place of any queries. That needs the right to administer.
            type: boolean
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Batch"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ImportResult"
          description: OK
        "204":
          description: No Content
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "412":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Precondition Failed
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Add parts to imported bins, or replace them
  /v1/history/import/manifests:
    post:
      description: It serves the command "gridline history import", and may change with that.
      operationId: list-manifests
      parameters:
        - description: The call is about the archive, in place of any queries. That needs the right to administer.
          explode: false
          in: query
          name: archive
          schema:
            description: The call is about the archive, in place of any queries. That needs the right to administer.
            type: boolean
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ManifestRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Manifests"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: List the parts of imported bins
  /v1/history/import/notes:
    post:
      description: It serves the command "gridline history import", and may change with that.
      operationId: write-note
      parameters:
        - description: The call is about the archive, in place of any queries. That needs the right to administer.
          explode: false
          in: query
          name: archive
          schema:
            description: The call is about the archive, in place of any queries. That needs the right to administer.
            type: boolean
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Note"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Extent"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Store fingerprints of imported readings
  /v1/history/import/notes/{name}:
    get:
      description: It serves the command "gridline history import", and may change with that.
      operationId: read-note
      parameters:
        - description: The call is about the archive, in place of any queries. That needs the right to administer.
          explode: false
          in: query
          name: archive
          schema:
            description: The call is about the archive, in place of any queries. That needs the right to administer.
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: day_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: offset
          schema:
            format: int64
            maximum: 33554432
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: size
          required: true
          schema:
            format: int64
            maximum: 4194304
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Note"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Read fingerprints of imported readings
  /v1/history/import/segments:
    post:
      description: It serves the command "gridline history import", and may change with that.
      operationId: segments-imported
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ImportedSegments"
        required: true
      responses:
        "204":
          description: No Content
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Make the bins of segments of an imported hour
  /v1/late:
    get:
      operationId: get-late
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Late"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Get how late a reading may be
    post:
      description: It holds from a second shortly after the reply, which states it as from_ms, and can never be lowered. If some group takes over 6 s to take it up, the reply comes without from_ms, and GET has it later. The same request again is harmless.
      operationId: raise-late
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewLate"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Late"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Raise late_s in the running cluster
  /v1/latest:
    get:
      description: The places are those that GET /v1/queries lists for the same parameters, with segments=true. One that has no answer yet is left out, except from GeoJSON. With over 500 queries, a new jam may take 5 s longer to enter a ranking.
      operationId: list-latest
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
        - description: Only those whose id comes later. Give the last id of one page to get the next.
          explode: false
          in: query
          name: after
          schema:
            description: Only those whose id comes later. Give the last id of one page to get the next.
            maxLength: 200
            type: string
        - description: "With after: the last segment of that page, if it had one."
          explode: false
          in: query
          name: after_segment
          schema:
            description: "With after: the last segment of that page, if it had one."
            maxLength: 220
            type: string
        - description: "As for GET /v1/queries. Or a ranking, by default of 100 and at most of 10,000: the greatest delay first, or standstills and then the least share of the limit."
          explode: false
          in: query
          name: order
          schema:
            description: "As for GET /v1/queries. Or a ranking, by default of 100 and at most of 10,000: the greatest delay first, or standstills and then the least share of the limit."
            enum:
              - id
              - size
              - delay
              - share_of_limit
            type: string
        - description: With geojson, each answer is a feature with its query's geometry and flat properties.
          explode: false
          in: query
          name: format
          schema:
            description: With geojson, each answer is a feature with its query's geometry and flat properties.
            enum:
              - json
              - geojson
            type: string
        - description: Give each answer its verdict. Features always have it.
          explode: false
          in: query
          name: verdicts
          schema:
            description: Give each answer its verdict. Features always have it.
            type: boolean
      responses:
        "200":
          content:
            application/geo+json:
              schema:
                $ref: "#/components/schemas/AnswerFeatures"
            application/json:
              schema:
                $ref: "#/components/schemas/LatestAnswers"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the newest answers of many queries
  /v1/me:
    get:
      operationId: show-own-token
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Token"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the name, rights and limits of the caller's token
  /v1/me/sign-out:
    post:
      operationId: sign-out
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: End the caller's session
  /v1/metrics:
    get:
      description: Each query makes about twenty series, such as gridline_answer_speed_meters_per_second, so choose among many. At most 100,000 segments are given. A speed is absent unless its answer is ok, so look for jams in gridline_answer_standing_ratio too. Join with gridline_query_info for names, and with gridline_query_labels for labels.
      operationId: answer-metrics
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
      responses:
        "200":
          content:
            text/plain:
              schema:
                type: string
          description: The metrics.
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the newest answers and the alerts' states as Prometheus metrics
  /v1/networks:
    get:
      operationId: list-networks
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Networks"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: List the road networks
  /v1/networks/{id}:
    delete:
      operationId: delete-network
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Delete a road network that no query is on
    get:
      operationId: get-network
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Network"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show a road network
    put:
      description: The reply comes once the map is durable. The same body again is harmless. Queries on the network take up a new version without missing a window. A map that is malformed, or too large for some node, is refused, and the running one stays. While a version lacks a segment, its history is incomplete, and streams and rules that name it get gaps. A query on a network takes no area, width_m, direction, heading_deg, limit_mps or mixed_with. Without thresholds_mps, each segment has its limit as its threshold.
      operationId: put-network
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                accuracy_m:
                  description: The standard deviation of the readings' positions, on each axis. By default the network's own, or 8.
                  format: double
                  maximum: 50
                  minimum: 1
                  type:
                    - number
                    - "null"
                left_hand:
                  description: Traffic keeps left. By default as the network has it, or as in the city's time zone.
                  type:
                    - boolean
                    - "null"
                streets:
                  additionalProperties: true
                  description: A GeoJSON FeatureCollection, as GET /v1/streets gives it or a GIS saves it. Other members are ignored.
                  properties:
                    credit:
                      type:
                        - string
                        - "null"
                    features:
                      items:
                        additionalProperties: true
                        properties:
                          geometry:
                            anyOf:
                              - additionalProperties: true
                                properties:
                                  coordinates:
                                    items:
                                      description: Longitude and latitude. A height after them is ignored, and it alone may be null.
                                      items:
                                        type:
                                          - number
                                          - "null"
                                      minItems: 2
                                      type: array
                                    minItems: 2
                                    type: array
                                  type:
                                    enum:
                                      - LineString
                                    type: string
                                required:
                                  - type
                                  - coordinates
                                type: object
                              - additionalProperties: true
                                properties:
                                  coordinates:
                                    items:
                                      items:
                                        description: Longitude and latitude. A height after them is ignored, and it alone may be null.
                                        items:
                                          type:
                                            - number
                                            - "null"
                                        minItems: 2
                                        type: array
                                      minItems: 2
                                      type: array
                                    maxItems: 1
                                    minItems: 1
                                    type: array
                                  type:
                                    enum:
                                      - MultiLineString
                                    type: string
                                required:
                                  - type
                                  - coordinates
                                type: object
                          id:
                            anyOf:
                              - type:
                                  - string
                                  - "null"
                              - type: number
                            description: The ids of the street's segments begin with this. It may be beside the properties or among them.
                          properties:
                            additionalProperties: true
                            properties:
                              closed:
                                description: "Where routes may not go, such as: car,truck back 0-120; bus both 80-82. Each entry has some of car, truck and bus; along, back or both; and metres along the line. Readings are matched there all the same."
                                type:
                                  - string
                                  - "null"
                              from:
                                description: The name of the street that it meets at or near its start.
                                type:
                                  - string
                                  - "null"
                              id:
                                anyOf:
                                  - type:
                                      - string
                                      - "null"
                                  - type: number
                                description: The ids of the street's segments begin with this. It may be beside the properties or among them.
                              kind:
                                description: Its segments have this as their label road.
                                enum:
                                  - motorway
                                  - trunk
                                  - primary
                                  - secondary
                                  - tertiary
                                  - minor
                                type: string
                              limit_back_mps:
                                description: The posted limit against the line, if it is known.
                                format: double
                                type:
                                  - number
                                  - "null"
                              limit_bus_mps:
                                description: The limit for buses, if they have their own.
                                format: double
                                type:
                                  - number
                                  - "null"
                              limit_mps:
                                description: The posted limit along the line, if it is known.
                                format: double
                                type:
                                  - number
                                  - "null"
                              limit_truck_mps:
                                description: The limit for trucks, if they have their own.
                                format: double
                                type:
                                  - number
                                  - "null"
                              name:
                                description: The street's name, or else its number.
                                type:
                                  - string
                                  - "null"
                              one_way:
                                anyOf:
                                  - type:
                                      - boolean
                                      - "null"
                                  - enum:
                                      - 0
                                      - 1
                                    type: number
                              osm_way_ids:
                                description: The ways of OpenStreetMap that it is part of, in the order of its line.
                                items:
                                  format: int64
                                  type:
                                    - integer
                                    - "null"
                                type:
                                  - array
                                  - "null"
                              ramp:
                                anyOf:
                                  - type:
                                      - boolean
                                      - "null"
                                  - enum:
                                      - 0
                                      - 1
                                    type: number
                              to:
                                description: The name of the street that it meets at or near its end.
                                type:
                                  - string
                                  - "null"
                            required:
                              - kind
                            type: object
                        required:
                          - geometry
                          - properties
                        type: object
                      minItems: 1
                      type: array
                  required:
                    - features
                  type: object
              required:
                - streets
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Network"
          description: OK
        "201":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Network"
          description: The network is new.
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Make a road network, or give it a new version
  /v1/networks/{id}/map:
    get:
      description: Putting it again gives the same version.
      operationId: get-network-map
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: A query on the network that keeps history. The map is then the one that it began with, with which imports into empty bins are matched.
          explode: false
          in: query
          name: first_of
          schema:
            description: A query on the network that keeps history. The map is then the one that it began with, with which imports into empty bins are matched.
            type: string
        - description: An earlier version that the store still has, such as that of a bin to which an import adds.
          explode: false
          in: query
          name: version
          schema:
            description: An earlier version that the store still has, such as that of a bin to which an import adds.
            pattern: ^[0-9a-f]{16,64}$
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NetworkMap"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Download a road network's map
  /v1/nodes/{name}:
    delete:
      operationId: forget
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Remove a node that is drained and stopped
  /v1/nodes/{name}/ban:
    delete:
      operationId: unban
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Accept a station's name again
    put:
      description: Its groups stop for a few seconds, and go on with other stations.
      operationId: ban
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Refuse a station's name
  /v1/nodes/{name}/drain:
    delete:
      operationId: undrain
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Give a node work again
    put:
      operationId: drain
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Move a node's work to others
  /v1/nodes/{name}/earlier-disks:
    delete:
      description: Seconds in doubt that only such disks could settle then stay incomplete for good, and late readings from before them are taken again.
      operationId: abandon-disks
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Say that a running station's earlier disks will not return
  /v1/nodes/{name}/removal:
    put:
      operationId: remove-node
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Drain a node, and then stop and forget it
  /v1/plan:
    get:
      operationId: plan
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Plan"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the cells that are split and the forms of delivery, and why
  /v1/queries:
    get:
      operationId: list-queries
      parameters:
        - description: Ids of queries. None means all of them.
          explode: true
          in: query
          name: query
          schema:
            description: Ids of queries. None means all of them.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
        - description: Only those whose id comes later. Give the last id of one page to get the next.
          explode: false
          in: query
          name: after
          schema:
            description: Only those whose id comes later. Give the last id of one page to get the next.
            maxLength: 200
            type: string
        - description: "With after: the last segment of that page, if it had one."
          explode: false
          in: query
          name: after_segment
          schema:
            description: "With after: the last segment of that page, if it had one."
            maxLength: 220
            type: string
        - description: By id, which is the default, or with the largest boxes first, as suits a map that cannot show all. Names that begin with the search then come before the other matches.
          explode: false
          in: query
          name: order
          schema:
            description: By id, which is the default, or with the largest boxes first, as suits a map that cannot show all. Names that begin with the search then come before the other matches.
            enum:
              - id
              - size
            type: string
        - description: List a query on a network as one entry for each of its segments, which the other parameters then choose among.
          explode: false
          in: query
          name: segments
          schema:
            description: List a query on a network as one entry for each of its segments, which the other parameters then choose among.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/QueryList"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: List the queries
    patch:
      description: Each succeeds or is refused by itself. The same body again is harmless, and completes one that was cut short.
      operationId: edit-queries
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Edit"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Edited"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Delete, register and change many queries
    post:
      description: Every feature is checked before any is registered. The same body again is harmless, and completes one that was cut short.
      operationId: put-collection
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Collection"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/QueryList"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Register a query for each feature of a FeatureCollection
  /v1/queries/{id}:
    delete:
      description: Its history is kept. Its id and its cost are free at once, but its area takes room at the mergers until its last bins are stored.
      operationId: delete-query
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: A generation of the query that is meant. If a newer query has its id, the request is refused with a 409.
          explode: false
          in: query
          name: generation
          schema:
            description: A generation of the query that is meant. If a newer query has its id, the request is refused with a 409.
            format: int64
            minimum: 1
            type: integer
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: End a query
    get:
      operationId: get-query
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Add what the query takes at the mergers.
          explode: false
          in: query
          name: usage
          schema:
            description: Add what the query takes at the mergers.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Registered"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show a query
    patch:
      description: Its answers go on from the new first_end_ms, with a new generation. The same body again is harmless. A quantile or threshold that an alert rule uses cannot be removed.
      operationId: change-query
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: A generation of the query that is meant. If a newer query has its id, the request is refused with a 409.
          explode: false
          in: query
          name: generation
          schema:
            description: A generation of the query that is meant. If a newer query has its id, the request is refused with a 409.
            format: int64
            minimum: 1
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Change"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Registered"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Change a query, and keep its history
    put:
      description: The reply comes once the query is durable. The same body again is harmless; another body under the same id is a conflict. An id has up to 200 characters, but no control characters.
      operationId: put-query
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Query"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Registered"
          description: OK
        "201":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Registered"
          description: The query is new.
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Register a standing query
  /v1/queries/{id}/bottlenecks:
    get:
      description: "They are those of the newest window. With from_ms and to_ms they are those of that period, in whole steps of about five minutes, added up by their heads. A period may have 400 days, and 2^30 bins of segments: a month of 120,000 segments."
      operationId: bottlenecks
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Only of the segments whose labels match, such as road=~motorway|trunk.
          explode: false
          in: query
          name: selector
          schema:
            description: Only of the segments whose labels match, such as road=~motorway|trunk.
            maxLength: 1000
            type: string
        - description: "Only of the segments whose own box touches this one: west, south, east, north."
          explode: false
          in: query
          name: bbox
          schema:
            description: "Only of the segments whose own box touches this one: west, south, east, north."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only of the segments whose name or id contains each of these words.
          explode: false
          in: query
          name: search
          schema:
            description: Only of the segments whose name or id contains each of these words.
            maxLength: 200
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 20
            format: int64
            maximum: 1000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: from_ms
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: to_ms
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - description: Only these days, such as mon,tue or mon-fri.
          explode: false
          in: query
          name: days
          schema:
            description: Only these days, such as mon,tue or mon-fri.
            maxLength: 100
            type: string
        - description: "Only these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          explode: false
          in: query
          name: hours
          schema:
            description: "Only these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
            maxLength: 100
            type: string
        - description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          explode: false
          in: query
          name: tz
          schema:
            description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
            maxLength: 100
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Bottlenecks"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Rank the bottlenecks of a network
  /v1/queries/{id}/history:
    delete:
      operationId: remove-history
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - explode: false
          in: query
          name: generation
          required: true
          schema:
            format: int64
            minimum: 1
            type: integer
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Remove the history of a deleted query, for good
    get:
      description: The times and the step are multiples of the city's history_bin_s, and the step divides the span into at most 10,000. A request that needs over an eighth of the gateway's memory gets 422. A gateway reads the store for four requests at a time, one for each token, and one that has waited for 30 s gets 503.
      operationId: get-history
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Which of the queries that have had this id. By default the one that exists now.
          explode: false
          in: query
          name: generation
          schema:
            description: Which of the queries that have had this id. By default the one that exists now.
            format: int64
            minimum: 0
            type: integer
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do.
            maxLength: 1000
            type: string
        - description: "Only the segments whose own box touches this one: west, south, east, north."
          explode: false
          in: query
          name: bbox
          schema:
            description: "Only the segments whose own box touches this one: west, south, east, north."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only the segments whose name or id contains each of these words.
          explode: false
          in: query
          name: search
          schema:
            description: Only the segments whose name or id contains each of these words.
            maxLength: 200
            type: string
        - explode: false
          in: query
          name: from_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: to_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - description: By default there is one answer for the whole span.
          explode: false
          in: query
          name: step_s
          schema:
            description: By default there is one answer for the whole span.
            format: int64
            maximum: 7258118400
            minimum: 1
            type: integer
        - description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
          explode: false
          in: query
          name: group_by
          schema:
            description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
            enum:
              - hour
              - weekday_hour
            type: string
        - description: Only the bins that start on these days, such as mon,tue or mon-fri.
          explode: false
          in: query
          name: days
          schema:
            description: Only the bins that start on these days, such as mon,tue or mon-fri.
            maxLength: 100
            type: string
        - description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          explode: false
          in: query
          name: hours
          schema:
            description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
            maxLength: 100
            type: string
        - description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          explode: false
          in: query
          name: tz
          schema:
            description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
            maxLength: 100
            type: string
        - description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
          explode: false
          in: query
          name: partial
          schema:
            description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
            type: boolean
        - description: By default the query's own.
          explode: true
          in: query
          name: quantile
          schema:
            description: By default the query's own.
            items:
              format: double
              type: number
            maxItems: 128
            type:
              - array
              - "null"
        - description: By default the query's own.
          explode: true
          in: query
          name: threshold_mps
          schema:
            description: By default the query's own.
            items:
              format: double
              type: number
            maxItems: 128
            type:
              - array
              - "null"
        - description: With geojson, each answer is a feature with its query's geometry and flat properties.
          explode: false
          in: query
          name: format
          schema:
            description: With geojson, each answer is a feature with its query's geometry and flat properties.
            enum:
              - json
              - geojson
            type: string
        - description: Give each answer its verdict. Features always have it.
          explode: false
          in: query
          name: verdicts
          schema:
            description: Give each answer its verdict. Features always have it.
            type: boolean
      responses:
        "200":
          content:
            application/geo+json:
              schema:
                $ref: "#/components/schemas/AnswerFeatures"
            application/json:
              schema:
                $ref: "#/components/schemas/History"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Answer for any choice of a query's bins
  /v1/queries/{id}/latest:
    get:
      description: For a query on a network, name one segment. Otherwise the reply is that of GET /v1/latest, for its segments.
      operationId: latest
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
          explode: true
          in: query
          name: segment
          schema:
            description: Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together.
            items:
              type: string
            type:
              - array
              - "null"
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Answer"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show a query's newest answer
  /v1/queries/{id}/reliability:
    get:
      description: It goes by the whole quarter hours of a period of at most 400 days.
      operationId: reliability
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
          explode: false
          in: query
          name: segments
          schema:
            description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
            items:
              type: string
            minItems: 1
            type:
              - array
              - "null"
        - description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
          explode: false
          in: query
          name: origin
          schema:
            description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
            type: string
        - description: At most 20 places of that kind which it passes, in order.
          explode: true
          in: query
          name: via
          schema:
            description: At most 20 places of that kind which it passes, in order.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Like origin.
          explode: false
          in: query
          name: destination
          schema:
            description: Like origin.
            type: string
        - explode: false
          in: query
          name: from_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: to_ms
          required: true
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - description: Only these days, such as mon,tue or mon-fri.
          explode: false
          in: query
          name: days
          schema:
            description: Only these days, such as mon,tue or mon-fri.
            maxLength: 100
            type: string
        - description: "Only these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          explode: false
          in: query
          name: hours
          schema:
            description: "Only these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
            maxLength: 100
            type: string
        - description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          explode: false
          in: query
          name: tz
          schema:
            description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
            maxLength: 100
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Reliability"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Estimate how a route's travel time varies
  /v1/queries/{id}/route:
    get:
      description: It is the quickest at the limits, whatever the traffic. The map has no turn restrictions. Streets meet where they share a vertex. Where a name fits several places, the nearest is taken. A route may have 2,000 segments.
      operationId: route
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
          explode: false
          in: query
          name: segments
          schema:
            description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
            items:
              type: string
            minItems: 1
            type:
              - array
              - "null"
        - description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
          explode: false
          in: query
          name: origin
          schema:
            description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
            type: string
        - description: At most 20 places of that kind which it passes, in order.
          explode: true
          in: query
          name: via
          schema:
            description: At most 20 places of that kind which it passes, in order.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Like origin.
          explode: false
          in: query
          name: destination
          schema:
            description: Like origin.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Route"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Find the route between two ends
  /v1/queries/{id}/travel-time:
    get:
      description: It is that of the newest window. With from_ms and to_ms the reply is a list, which has one for each step of history that days and hours choose. Its steps times its segments may be ten million.
      operationId: travel-time
      parameters:
        - in: path
          name: id
          required: true
          schema:
            maxLength: 200
            minLength: 1
            pattern: ^[^\x00-\x1f\x7f-\x9f]+$
            patternDescription: free of control characters
            type: string
        - description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
          explode: false
          in: query
          name: segments
          schema:
            description: Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination.
            items:
              type: string
            minItems: 1
            type:
              - array
              - "null"
        - description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
          explode: false
          in: query
          name: origin
          schema:
            description: A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id.
            type: string
        - description: At most 20 places of that kind which it passes, in order.
          explode: true
          in: query
          name: via
          schema:
            description: At most 20 places of that kind which it passes, in order.
            items:
              type: string
            type:
              - array
              - "null"
        - description: Like origin.
          explode: false
          in: query
          name: destination
          schema:
            description: Like origin.
            type: string
        - explode: false
          in: query
          name: from_ms
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - explode: false
          in: query
          name: to_ms
          schema:
            format: int64
            maximum: 7258118400000
            minimum: 0
            type: integer
        - description: By default there is one answer for the whole span.
          explode: false
          in: query
          name: step_s
          schema:
            description: By default there is one answer for the whole span.
            format: int64
            maximum: 7258118400
            minimum: 1
            type: integer
        - description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
          explode: false
          in: query
          name: group_by
          schema:
            description: "In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."
            enum:
              - hour
              - weekday_hour
            type: string
        - description: Only the bins that start on these days, such as mon,tue or mon-fri.
          explode: false
          in: query
          name: days
          schema:
            description: Only the bins that start on these days, such as mon,tue or mon-fri.
            maxLength: 100
            type: string
        - description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
          explode: false
          in: query
          name: hours
          schema:
            description: "Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."
            maxLength: 100
            type: string
        - description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
          explode: false
          in: query
          name: tz
          schema:
            description: The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none.
            maxLength: 100
            type: string
        - description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
          explode: false
          in: query
          name: partial
          schema:
            description: Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TravelTime"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Estimate a route's travel time
  /v1/revision:
    get:
      description: A request that got no reply may still run later. So get the revision before a change, and add it to every try, which is then refused with 409 if its subject has changed since. Without a revision, a change is meant for the moment at which it reached the gateway, and gets 503 if its subject may have changed since.
      operationId: get-revision
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Revision"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Show the revision for a change of queries or rules
  /v1/status:
    get:
      description: While no coordinator leads, leader is empty and the rest is only what this gateway remembers, and what each coordinator says of itself.
      operationId: status
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ClusterReport"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the state of the cluster
  /v1/streets:
    get:
      description: There are none unless the gateway was given a streets file.
      operationId: list-streets
      parameters:
        - description: "West, south, east, north: only those whose own box touches this one."
          explode: false
          in: query
          name: bbox
          schema:
            description: "West, south, east, north: only those whose own box touches this one."
            items:
              format: double
              type: number
            maxItems: 4
            minItems: 4
            type:
              - array
              - "null"
        - description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
          explode: false
          in: query
          name: search
          schema:
            description: Only those whose name (or id, for a query) contains each of these words, whatever the case and accents.
            maxLength: 200
            type: string
        - description: At most so many. By default all.
          explode: false
          in: query
          name: limit
          schema:
            description: At most so many. By default all.
            format: int64
            minimum: 1
            type: integer
        - description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
          explode: false
          in: query
          name: selector
          schema:
            description: Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte.
            maxLength: 1000
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Streets"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: List the streets, as GeoJSON
  /v1/streets/fit:
    post:
      description: It registers nothing. A road with no other beside it comes back as it is. A corridor is narrowed to end half-way to a road that goes the same way, and has a gap where that road is under 10 to 14 m away. It stays 10 to 30 m from a faster road, which suits position errors of about 5 m. If a road is too close for three quarters of its length, it is mixed_with that road. A request may have 1,000 km of road, up to 100 m wide.
      operationId: fit-roads
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/FitRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FittedRoads"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - manage
      summary: Make corridors that keep the streets beside them out
  /v1/targets:
    get:
      operationId: targets
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Target"
                type:
                  - array
                  - "null"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - monitor
      summary: List the nodes, for Prometheus's service discovery
  /v1/time-zone:
    get:
      operationId: show-time-zone
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TimeZone"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - read
      summary: Show the city's time zone
    put:
      description: Nothing that is stored changes. Requests without tz take their days and hours in it.
      operationId: set-time-zone
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TimeZone"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TimeZone"
          description: OK
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Give the city a time zone, or another
  /v1/tokens:
    get:
      operationId: list-tokens
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TokenList"
          description: OK
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: List the tokens, without their secrets
  /v1/tokens/{name}:
    delete:
      description: Each node closes the token's connections when it learns of this. Its queries and rules stay. With user:NAME, all of that person's sessions end, and so do the tokens that they made. Those that may send keep that right alone.
      operationId: revoke-token
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            pattern: ^([A-Za-z0-9][A-Za-z0-9._@-]{0,63}|user:[^\x00-\x1f]{1,190})$
            patternDescription: "a token's name, or user: and a person's"
            type: string
        - description: Only sign the person out, and leave the tokens that they made.
          explode: false
          in: query
          name: keep_tokens
          schema:
            description: Only sign the person out, and leave the tokens that they made.
            type: boolean
      responses:
        "204":
          description: No Content
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "404":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Not Found
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Revoke a token
    put:
      description: The reply holds the secret, which cannot be had again. A token made under a revoked one's name takes over its queries and rules.
      operationId: create-token
      parameters:
        - description: From before the first try. If what the request is about has changed since, it is refused with a 409.
          in: query
          name: revision
          schema:
            format: int64
            minimum: 1
            type: integer
        - in: path
          name: name
          required: true
          schema:
            pattern: ^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$
            patternDescription: 1 to 64 letters, digits and ._@- that begin with a letter or digit
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Grant"
        required: true
      responses:
        "201":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Token"
          description: Created
        "400":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Bad Request
        "401":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unauthorized
        "403":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Forbidden
        "408":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Timeout
        "409":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Conflict
        "413":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Request Entity Too Large
        "415":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unsupported Media Type
        "422":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Unprocessable Entity
        "429":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Too Many Requests
        "431":
          description: The URL and the headers together are over 16 KiB. The reply is plain text.
        "500":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Internal Server Error
        "503":
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Service Unavailable
      security:
        - token:
            - administer
      summary: Make a token
